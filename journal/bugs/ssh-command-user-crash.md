# `~USER` in `--ssh-command` crashed the launcher

The independent tester of the guards found it: status 139.

**Cause.** `wordexp` made the static executable load the host's NSS modules.

**Fix.** Users are looked up in `/etc/passwd` only. Other names stay unexpanded, and ssh expands them in its own paths.

**Test.** The reproducer.

**Cost.** None.
