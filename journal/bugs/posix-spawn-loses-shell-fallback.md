# An old binary's posix_spawn lost its shell fallback

A tester found that a program bound to `posix_spawn@GLIBC_2.2.5` got `ENOEXEC` for a script without "#!".

**Cause.** The hook's symbol had no version, and forwarded to libc's default one.

**Fix.** On x86-64 it exports both versions of `posix_spawn` and `posix_spawnp`, and forwards each to its own.

**Test.** The reproducer `posix_spawn_loses_shell_fallback`.

**Cost.** None.
