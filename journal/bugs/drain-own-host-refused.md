# `nodes drain` refused its own host

- **Found** by the independent tester of resident trees. It gave "no node on the host localhost".
- **Cause.** The parser adds both of the machine's names, and the command required a node for each.
- **Fix.** A node under either name suffices.
- **Test.** The reproducer `tree/drain_own_host_refused`.
- **Cost.** None.
