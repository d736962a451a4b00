# Waiting members of a cold launch hit the launch timeout

- **Found** by the independent tester of output and exit statuses. Members that waited for open files failed with 125.
- **Cause.** A first run's timeout was reduced by the root's whole age, which included the wait.
- **Fix.** It is reduced only by the time that the tree took to form.
- **Test.** The reproducer `output/waiting_members_hit_launch_timeout`.
- **Cost.** None.
