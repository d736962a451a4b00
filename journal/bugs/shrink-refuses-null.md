# banyan_shrink refused a NULL output set

- **Found by:** a lead of the independent tester of the client library.
- **Symptom:** `BANYAN_ERR_INVALID_ARGUMENT` without entering, although any output set may be `NULL`.
- **Cause:** An explicit check.
- **Fix:** Removed.
- **Test:** `invalid_collectives_are_refused` asserted the refusal, against docs/api.md. It now asserts success, and the
  refusal of an invalid input set.
- **Cost:** None.
