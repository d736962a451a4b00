# `--broadcast` omitted the second name of a library

A tester found it. A program needed `libblas.so.3` and `liblapack.so.3`, which were links to one file. Nodes loaded their own,
outdated file for the second name, or failed with 127.

**Cause.** The loader recognizes the second name by its inode, so ldd prints no line for it.

**Fix.** `find_shared_libraries` also reads the searches in the output of `LD_DEBUG=libs`. A name whose last tried file is a listed
library gets that library's path, so it is sent once and becomes a hard link.

**Test.** The reproducer `broadcast_omits_library_alias`.

**Cost.** One link per further name.
