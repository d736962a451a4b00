# A signal truncated a Python rank's output

**Found by** a tester: about 400,000 of 2,000,000 lines and status 0 after Ctrl-Z or a handled `SIGUSR1`.

**Cause.** Ranks get `PYTHONUNBUFFERED=1`. A text stream then writes to a raw file and ignores its result, and any signal makes a blocked write to a pipe short.

| Option | Result |
|---|---|
| Do not set the variable | A killed rank loses its last lines. No variable selects line buffering. |
| Drain the pipe before each signal | The next write can block again, and the program's own timers and children send signals too. |
| A `sitecustomize` module that completes short writes | Chosen. It removes its directory from `sys.path`, and imports the module that it hides. |

**Test.** The reproducer, and `test_python_output.py`.

**Cost.** A `print` to `/dev/null` takes 1.9 µs of CPU time in place of 1.3 (three runs each). `PYTHONPATH` has one more directory. A script that overwrote the variable [brought the fault back](python-path-restores-truncated-output.md).
