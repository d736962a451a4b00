# A cleanup of /dev/shm failed a script's later steps

A reviewer read it in the code, and a script confirmed it.

**Cause.** logind's `RemoveIPC` removes the file of `BANYAN_RESERVATION` at a logout.

**Fix.** The daemon keeps the file open. If the path is missing or another user's, a launcher finds the file among the daemon's descriptors.

**Test.** The reproducer `removed_reservation_fails_step`.

**Cost.** One descriptor per running script.
