# `--broadcast` loaded a node's library through `DT_RPATH`

- **Found** as a lead by an independent tester. A node ran its outdated library without a message.
- **Cause.** The loader searches `DT_RPATH` before `LD_LIBRARY_PATH`.
- **Rejected on paper.** Checking only the launcher's path misses a node's file in an earlier directory. Changing the copies' tag to `DT_RUNPATH`
  would keep indirect dependencies and `dlopen` calls of libraries from using it.
- **Fix.** `LD_DEBUG=libs` tells the launcher whether the loader searches a `DT_RPATH`. Each node then runs `ldd` on its copy, and fails the launch
  if a library would have other checksums than its copy, as for [path-linked libraries](broadcast-skips-libraries.md).
- **Tests.** `options/broadcast_ignores_rpath.sh` and `test_rpath_loads_only_the_library_of_the_launch_host`.
- **Cost.** For such a program each node needs `/usr/bin/ldd`, and reads the libraries that it finds in the `DT_RPATH` once more.
