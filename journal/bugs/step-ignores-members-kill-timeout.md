# A step was killed after 5 s, whatever its member's --kill-timeout was

A tester found it. A checkpoint of 8 s was lost.

**Cause.** A step had only the defaults of its own command line.

**Fix.** The member's timeouts and other options for ranks are its steps' defaults. `--mpi` and `--task-prolog` are not, because a
script may have been given them for its own sake.

**Test.** The reproducer `step_ignores_members_kill_timeout`.

**Cost.** None.
