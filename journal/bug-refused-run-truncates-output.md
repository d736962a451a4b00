# A refused run truncates its output file

- **Found** from a tester's lead. An attached run that a full queue refuses empties its `--output` file. A detached one does not.
- **Cause.** `execute_plan` truncates the files before the relay process opens the submission.
- **Open.** No code was tried. The launcher would have to truncate after the root has reserved room for the jobs and before it sends them,
  and handle signals and the time limit meanwhile.
- **Test.** The reproducer `queue/refused_run_truncates_output`.
