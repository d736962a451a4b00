# `--exclude localhost` missed the host 127.0.1.1

- **Found** by a developer, in the code. A rank ran there, although docs/placement.md makes every `127.x.x.x` the launch host.
- **Cause.** The aliases in `cli/hosts/host_list.cpp` have only 127.0.0.1 of that range.
- **Open.** No fix was tried.
- **Test.** The reproducer `placement/exclude_localhost_misses_loopback_address`.
