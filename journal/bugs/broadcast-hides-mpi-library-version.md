# `--broadcast` hid the version of libpmix

The independent tester of the MPI connectors found it: an Open MPI 5 program that uses sessions was ended.

**Cause.** Copies were named by their sonames, and daemons read the versions of libpmix and MPICH from the file names in `/proc/PID/maps`.

**Fix.** A copy keeps its file name, and the soname is a symbolic link to it.

**Test.** The reproducer.

**Cost.** None.
