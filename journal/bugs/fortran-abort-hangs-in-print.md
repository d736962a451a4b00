# Fortran's banyan_abort hung within a print statement

- **Found by:** the independent tester of output, in the fix of the abort's lost output.
- **Symptom:** `print *, f(x)`, where `f` aborts, never ended the job.
- **Cause:** The new `flush` is recursive I/O there, and libgfortran waits for the unit's lock, which the caller holds.
- **Fix:** The flush runs on another thread, and the abort waits at most 2 s for it. Leaving through `exit` was
  rejected: it runs the program's exit handlers, and flushes only after the job has been aborted.
- **Test:** `tests/reproducers/bindings/fortran_abort_hangs_in_print.sh`.
- **Cost:** Such an abort takes 2 s, and output that is buffered for a file is still lost in it.
