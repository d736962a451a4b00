# A PATH of the task prolog was not searched

A tester found it. The program was not found, unlike under srun.

**Cause.** The search preceded the prolog.

**Fix.** With a prolog, a name without a slash is searched after it, for each rank.

**Test.** The reproducer `task_prolog_path_is_ignored`.

**Cost.** Such a job learned of a missing program only when its ranks started, until [a later fix](task-prolog-skips-program-check.md).
