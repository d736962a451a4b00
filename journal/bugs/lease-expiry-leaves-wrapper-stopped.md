# `sg` stayed stopped after a lease's renewal

- **Found** by a developer, in the code. After a suspension of 9 s, the job hung until its time limit.
- **Cause.** The watchdog cannot wait for a parent's stop before it stops the child, so `sg` can see that child stopped, and stops itself after the `SIGCONT`.
- **Open.** No fix was tried.
- **Test.** The reproducer `signals/lease_expiry_leaves_wrapper_stopped`.
