# The kernel's RTNL mutex delayed commands and new roots

- **Found** by CI: `test_attached_job_outlives_a_root_pause_around_a_verdict[6.0-False]` saw a death after 10.23 s. The root resumes at 9 s, so one `banyan status` had taken 1.2 s.
- **Wrong guesses.** The new lease, deaths on heartbeats, and the client's search for the root. In 1,096 runs with random phases, every `status` found the death declared, as it is after 4.4 s,
  and none missed the limit: the median was 9.02 s, or 9.13 s with 50 runs on four CPUs. The slow mode needs other tests beside it.
- **Cause.** Each process that opens a TCP link called `getifaddrs`. Its two netlink dumps take the RTNL mutex, which all network namespaces share, and which the kernel holds while it removes one.
  A sampler beside the tests that had ended just before the failure waited for up to 0.88 s in those dumps, and for at most 0.03 s in a dump of one address family or in `SIOCGIFFLAGS`.
  A candidate root and every daemon start with the same call, so it also lengthened failovers, and does so on hosts that start and remove containers.
- **Fix.** `list_interface_addresses` dumps IPv4 and IPv6 addresses separately, and reads names and flags by `ioctl`. Before Linux 6.9 the dumps still take the mutex.
- **Test.** `test_failover_sends_no_request_that_needs_the_rtnl_mutex`.
- **Cost.** 100 lines instead of one library call.

`banyan status` after a failover, all three builds at once for 48 s, beside eight tests with namespaces on other CPUs:

| Build | Calls | Median, s | 99%, s | Slowest, s |
|---|---|---|---|---|
| 0.4.0 | 718 | 0.011 | 0.109 | 1.01 |
| Before | 738 | 0.009 | 0.103 | 1.01 |
| After | 804 | 0.009 | 0.017 | 0.03 |

The failed run left no trace, so its cause is inferred from this match. In an earlier comparison, other tests shared the two CPUs for a while, and all builds had calls of 0.3 to 0.5 s.
