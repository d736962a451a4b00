# The hook stalls a Python that calls isatty during its exit

- **Found** by a tester. A `__del__` that called `sys.stderr.isatty()` crashed Python 3.8, and made later releases hundreds of times slower.
- **Cause.** The hook took `Py_IsInitialized() == 0` for the interpreter's start, and queued its call again until that ended. It is also 0 during the
  finalization.
- **Fix.** Only an interpreter's first `isatty(2)` schedules the call, and never during the finalization.
- **Test.** `loader/hook_stalls_python_finalizer`, run by hand with Python 2.7 and 3.6 to 3.13.
- **Cost.** None.
