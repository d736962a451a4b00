# A script's descriptor 10 or 13 crashed libbanyan

A tester found that the library mapped the user's file as its store.

**Cause.** It verified only two of the five inherited descriptors.

**Fix.** `BANYAN_SESSION_INODE` lists the inode numbers of all five, and after any mismatch the library asks the daemon for new ones. Every earlier library reads only the first number.

**Test.** The reproducer `wrapper_redirection_crashes_library`.

**Cost.** Four `fstat` calls per rank in the daemon, and three in `banyan_init`.
