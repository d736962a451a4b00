# With a task prolog, a missing program was found only at the start

**Found by** a tester: other ranks had run, and the earlier output was empty. It was a regression of [the search after the prolog](task-prolog-path-is-ignored.md), and never released.

**Cause.** That fix skipped the check of programs.

**Fix.** The check searches the job's `PATH` again. If that lacks the program, the node runs the prologs once more, with the variables of the program's first rank and without output, and searches the result.
Running every rank's prolog in the preparation was rejected: the variables of PMI and the rendezvous do not exist yet.

**Test.** The reproducer, and `task_prolog_path_is_ignored`.

**Cost.** One more run of the prolog per node and program, only for a program that 0.4.0 refused. If that run fails, or other ranks get another `PATH`, the error still comes at the start.
