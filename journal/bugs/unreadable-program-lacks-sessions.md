# An execute-only Open MPI 5 program could not use sessions

**Found by** the independent tester of the clients, as a user other than root. The job ended with status 1 and a message.

**Cause.** Group operations required the server to load the client's `libpmix`, whose path the daemon reads from `/proc/PID/maps`. The kernel hides
that file for an execute-only or set-ID program. The program's file, which has the library's search path, is unreadable too.

**Fix.** The requirement was obsolete, since `banyan-pmix` [answers group operations itself](pmix-group-hangs-after-death.md). It now checks
the release in each client's handshake.

**Test.** The reproducer `unreadable_program_lacks_sessions`. **Cost:** none.
