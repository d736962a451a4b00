# Open: `banyan_init` fails below a tcsh script

- **Found** as a lead by an independent tester. An Open MPI program runs below the same script.
- **Cause.** tcsh closes inherited descriptors when it starts, and libbanyan has no other route to its daemon.
- **Open.** No code was tried. The daemon would have to pass the descriptors over a named socket.
- **Test.** `wrappers/tcsh_disconnects_library.sh`, an expected failure.
