# Fortran's and Python's abort lost buffered output

- **Found by:** the independent tester of the client library. The Python case was a lead of the same tester.
- **Symptom:** The line printed before the abort was missing from a file (Fortran), or under `python3 -I`.
- **Cause:** The C function flushes only C's `stdout` before `_exit`.
- **Fix:** Each binding flushes its language's standard output first.
- **Test:** `tests/reproducers/bindings/fortran_abort_loses_output.sh` and `python_abort_loses_output.sh`.
- **Cost:** None.
