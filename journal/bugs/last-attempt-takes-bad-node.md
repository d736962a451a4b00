# A last attempt took a known bad node although healthy nodes sufficed

- **Found** by an independent tester. Of 8 nodes, 2 were bad. Two members of 4 nodes each swapped their nodes for the retry, and both failed again.
- **Cause.** `select_usable_nodes` preferred the nodes that the member had not used, including the ensemble's bad ones, to healthy nodes of its earlier attempt.
- **Fix.** Both node sets that exclude the ensemble's bad nodes precede all that include them.
- **Test.** `commands/last_attempt_takes_bad_node` in the reproducers.
- **Cost.** Such retries share the healthy nodes, so they may run one after the other.
- **Limit.** A retry avoids only the failures that the root knows of when it starts.
