# Ranks for `127.0.1.1` ran on a compute node

- **Found** as a lead by an independent tester. With 12 hosts and agents, the program ran on `n11`.
- **Cause.** [The fix for `localhost`](localhost-on-other-host.md) knew only `127.0.0.1`.
- **Fix.** All of 127.0.0.0/8 means the launch host.
- **Test.** `options/loopback_address_on_other_host.sh`.
- **Cost.** Such addresses now count as local when the default spawn method is chosen.
