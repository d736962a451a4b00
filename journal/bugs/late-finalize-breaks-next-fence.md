# A late PMIx_Finalize failed the peers' next fence

The independent tester of the MPI connectors found it. A correct Open MPI job with two sessions hung if one rank
finalized the first 2 s late.

**Cause.** The library removes a closed connection from every open fence, also if it has finalized. The fence then
failed on that node alone, so its later fences were off by one.

**Fix.** Each call is now one entry of its rank in the daemon's fence: see [the main
entry](pmix-fence-skips-crashed-wrapped-rank.md). A closed connection affects no fence.

**Tests.** The reproducer `late_finalize_breaks_next_fence`.

**Cost.** That of the main entry.
