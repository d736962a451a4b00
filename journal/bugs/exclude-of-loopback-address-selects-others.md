# `--exclude 127.0.0.1` selected every loopback address

- **Found** by a tester, in [the fix for 127.0.1.1](exclude-localhost-misses-loopback-address.md). With the hosts 127.0.0.1 to 127.0.0.3, an exclusion or a drain of the first took all three.
- **Cause.** 127.0.0.1 counted among the names of the launch host, which select the whole range.
- **Fix.** It is an address like the others of its range: it selects itself and those names.
- **Test.** The reproducer `placement/exclude_of_loopback_address_selects_others`.
