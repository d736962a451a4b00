# PMIx_Group_leave crashes a libpmix 5.0 client

An independent tester listed it as a lead, and a developer reproduced it. The rank that leaves a group of two gets SIGSEGV with
libpmix 5.0.8. With 4.2 the call returns `PMIX_ERR_NOT_SUPPORTED`.

**Cause.** It is in libpmix: the same program crashes under Open MPI 5's `mpirun`.

**Open.** No fix was attempted.

**Test.** `pmix_group_leave_crashes_client`.
