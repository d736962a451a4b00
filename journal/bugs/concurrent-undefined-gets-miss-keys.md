# Concurrent gets with PMIX_RANK_UNDEF miss fenced keys (open)

A developer found it in the source of OpenPMIx, and reproduced it with 4.2.2 and 5.0.8. Of two pending `PMIx_Get_nb` calls without an owner,
the second fails with `PMIX_ERR_NOT_FOUND` after a successful fence.

**Cause.** The client sends one request for all pending gets of one rank, also of `PMIX_RANK_UNDEF`, and ends them all with its response
(`get_data` and `_getnb_cbfunc`). The server never learns the second key.

**Fix.** None was built. Only a response with all keys of all ranks would do. The client [keeps them](pmix-replaced-value-is-stale.md), so each
reader would need about 440 MiB at 128,000 ranks, and would miss every later replacement of any value.

**Test.** The reproducer `concurrent_undefined_gets_miss_keys`, which is expected to fail.
