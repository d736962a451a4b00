# Open: `--broadcast` loads a node's library through `DT_RPATH`

- **Found** as a lead by an independent tester. A node ran its outdated library without a message.
- **Cause.** The loader searches `DT_RPATH` before `LD_LIBRARY_PATH`.
- **Open.** No code was tried. The check of [path-linked libraries](bug-broadcast-skips-libraries.md) would have to accept a missing file, and the launcher to read ELF tags, since `ldd` does not say how it found a library.
- **Test.** `options/broadcast_ignores_rpath.sh`, an expected failure.
