# A signal still truncated Python's output if `PYTHONPATH` was overwritten

**Found by** a tester, as a remaining form of [that bug](signal-truncates-python-output.md).

**Cause.** `PYTHONUNBUFFERED` stayed, but the module that completes short writes had left the path.

**Fix.** The daemon restores the module's directory after the task prologs. **A wrapper's form is open:** the daemon does not see that environment. These options were rejected without being built:
dropping `PYTHONUNBUFFERED` loses the last lines of every killed rank, and a preloaded `write` that completes short writes changes how all programs react to signals.

**Test.** `task_prolog_path_truncates_python_output`, and `python_path_restores_truncated_output` as an expected failure. **Cost:** none.
