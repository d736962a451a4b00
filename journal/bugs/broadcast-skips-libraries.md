# `--broadcast` omitted libraries

The independent tester of the MPI connectors found it: nodes ran their own, older library, with status 0.

**Cause.** `ldd` prints no `=>` for a library that is linked by its path or found in the working directory, and the parser skipped such lines.

**Fix.** The second kind is sent. No search path can redirect the first kind, so each node compares its file with the launcher's checksums, and fails the launch if it differs. At first every node checked all programs' libraries, which refused a coupled job (`broadcast_checks_unused_library`). Rewriting `DT_NEEDED` in the copies would need an ELF editor.

**Test.** The reproducer.

**Cost.** Each node reads a path-linked library once more.
