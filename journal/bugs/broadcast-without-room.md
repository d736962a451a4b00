# `--broadcast` failed on a small `/dev/shm`

The independent tester of the guards found it: members failed with "No space left on device" although `/tmp` had room.

**Cause.** Free space was checked but not reserved, and only the first directory was tried.

**Fix.** After a write error the next directory is tried.

**Test.** The reproducer.

**Cost.** None.
