# With two bad nodes, `--retries 1` failed every queued member

- **Found** by the independent tester of the operator's tools. 50 of 64 members failed, and 2 without retries.
- **Cause.** Only jobs without retries avoided the nodes on which their ensemble had failed. The bad nodes were the only free ones, so each member
  used one attempt on each. A drain needs successes elsewhere, which never came.
- **Fix.** Every failure counts, and every last attempt avoids those nodes, also when it has to reuse healthy nodes of an earlier attempt.
  Earlier attempts do not avoid them, so the evidence for a drain still accumulates.
- **Test.** `commands/two_bad_nodes_fail_all_retries` in the reproducers.
- **Cost.** A last attempt may wait while up to a quarter of the nodes are idle, also if the failures there were transient.
