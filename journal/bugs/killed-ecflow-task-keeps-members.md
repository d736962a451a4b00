# Killing the ecFlow recipe's task did not end its members

A tester found it. They ran to their end, and the task stayed active.

**Cause.** ecFlow signals only the script, whose shell died without passing the signal on.

**Fix.** The recipe runs the launcher in the background, and traps `SIGTERM`.

**Test.** The reproducer `killed_ecflow_task_keeps_members`.

**Cost.** None.
