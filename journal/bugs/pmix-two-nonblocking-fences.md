# Two nonblocking PMIx fences of one rank counted as two ranks

The independent tester of the MPI connectors found it. Both fences succeeded 3 s before the other ranks entered.

**Cause.** The library adds all calls over one set to one count.

**Fix.** Each call is now one entry of its rank in the daemon's fence: see [the main
entry](pmix-fence-skips-crashed-wrapped-rank.md).

**Tests.** The reproducer `pmix_two_nonblocking_fences` and `test_each_call_is_one_entry_of_its_rank`.

**Cost.** That of the main entry.
