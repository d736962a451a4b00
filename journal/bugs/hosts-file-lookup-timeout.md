# A busy daemon missed its own entry in `/etc/hosts`

`test_links_use_the_network_of_the_host_names[hosts_file-False]` failed once in CI under ASan: two hosts were linked over the other network.

**Cause.** Probably the 0.25 s timeout of a daemon's lookup of its own name, which is meant for name servers but also covered a thread that had not yet run. The failure was not reproduced. A handshake that takes over 1 s would show the same way.

**Fix.** After the timeout the daemon reads `/etc/hosts` itself.

**Test.** `HostResolverTest.TimeoutDoesNotApplyToTheHostsFile`.

**Cost.** None.
