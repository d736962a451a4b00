# The Fortran module lacked optional arguments and the limits

- **Found by:** the independent tester of the client library.
- **Symptom:** `call banyan_abort(1)`, `banyan_get_dead_ranks(epoch=e)` and `BANYAN_MAX_MESSAGE_SIZE` did not compile.
- **Cause:** They were omitted from the module.
- **Fix:** Added, with an optional `survivors` for `banyan_shrink`.
- **Test:** `tests/reproducers/bindings/fortran_module_incomplete.sh`.
- **Cost:** None.
