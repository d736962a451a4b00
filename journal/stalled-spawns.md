# When a compute node gives its spawns back to the root

Three launches failed because a parent waited for spawns that could never succeed: dropped connections to agents, a hung lookup in
ssh, and dropped ssh connections with several nodes per host. A parent cannot tell those from a slow login.

| Option | Result |
|---|---|
| Return every spawn after 5 s | Not built. Where all logins take 6 s, the root would start every host itself: 2,000 hosts at 64 per round take 32 rounds instead of 2 |
| Let the root race the parent's spawn | Not built. Two parents would each accept a daemon for one slot, a failure of either would count for both, and one port per host would not suffice |
| Read "Connection established" from `ssh -v` | Not built. Wrappers and multiplexed connections do not print it |
| Return all slots of a host at its first failure | Not built. One refused spawn would make the root start that host's other nodes one by one |
| Three narrow rules (chosen) | see below |

1. The connection to an agent has ssh's timeout of 5 s.
2. A spawn that fails after that time returns all slots of its host.
3. A parent that has started no other host returns everything once its spawns have hung for 5 s and for four times the mean callback
   latency, which it inherits from its own parent. So uniformly slow logins are not repeated (`Launch.UniformlySlowLoginsAreNotRepeated`).

The three reproducers, which had failed after 15 to 30 s, pass in 6.3, 6.6 and 7.9 s with their setup (one run each).

What remains: a parent whose ssh hangs before the connect for only some of its hosts keeps those until the launch timeout.
