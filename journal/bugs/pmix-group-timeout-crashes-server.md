# A group construction's timeout crashed banyan-pmix

The independent tester of the core found it, with OpenPMIx 4.2.2 and a late rank.

**Cause.** Probably the library's timer freed the operation, which was still in use. No core file was read.

**Fix.** `banyan-pmix` answers group requests itself: see [the main entry](pmix-group-hangs-after-death.md).

**Test.** The reproducer `pmix_group_timeout_crashes_server`.

**Cost.** None.
