# An ensemble sized by `--nodes` was refused after a death

- **Found** by the independent tester of resident trees. No member ran, although each needed one node.
- **Cause.** The launcher applied the ensemble's total to the live nodes.
- **Fix.** It then takes the shapes from the whole tree, if each fits the live nodes. The root moves them there.
- **Test.** The reproducer `tree/ensemble_with_nodes_refused`.
- **Cost.** None.
