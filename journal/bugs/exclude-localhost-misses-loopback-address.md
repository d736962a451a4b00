# `--exclude localhost` missed the host 127.0.1.1

- **Found** by a developer, in the code. A rank ran there, although docs/placement.md makes every `127.x.x.x` the launch host.
- **Cause.** The aliases in `cli/hosts/host_list.cpp` have only 127.0.0.1 of that range.
- **Fix.** A name of the launch host selects every loopback entry, in `--exclude`, `nodes drain` and `nodes add`. Another address of that range selects itself and those names.
- **Rejected.** To make all loopback addresses equal in `is_same_host`. 127.0.0.2 and 127.0.0.3 label separate nodes, which a rank file or `--exclude` must tell apart.
- **Test.** The reproducer `placement/exclude_localhost_misses_loopback_address`. `placement/drain_of_localhost_misses_loopback_address` has a resident tree.
