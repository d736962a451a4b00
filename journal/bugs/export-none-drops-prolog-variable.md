# With --export NONE, a task prolog's variable was missing

**Found by** the independent tester of the clients and connectors: the batch host's rank lacked a variable that the other host's rank had.

**Cause.** `find_step_variables` omits entries that equal srun's environment, and the prolog had also run for the batch script.

**Fix.** If the ranks do not inherit the environment, the daemons' step inherits only `PATH` and the job's named variables. The task restores
the others for the daemons after the comparison. A resident tree's step precedes its jobs, so it keeps its documented limit.

**Test.** The reproducer `export_none_drops_prolog_variable`.

**Cost.** As under `srun --export=NONE`, the prolog of such a job no longer sees the launcher's other variables.
