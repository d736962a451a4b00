# An execute-only Open MPI 5 program cannot use sessions (open)

**Found by** the independent tester of the clients, as a user other than root. The job ends with status 1 and a message.

**Cause.** Group operations need the server to load the client's `libpmix`, whose path the daemon reads from `/proc/PID/maps`. The kernel hides
that file for an execute-only or set-ID program, so the server loads the system's library.

**No fix.** The program's file, which has the library's search path, is unreadable too, and the PMIx handshake names only the release. Running the
program with `LD_TRACE_LOADED_OBJECTS` would start a static program twice. What remains to try is to encode group operations for each release
in `banyan-pmix`.

**Test.** The reproducer `unreadable_program_lacks_sessions`, an expected failure.
