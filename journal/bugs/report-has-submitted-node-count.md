# The report had the submitted `node_count`

- **Found** by the independent tester of the job queue: a job that was spread over 3 nodes after a death reported 4.
- **Cause.** The launcher took the counts, and the overlap of members for `totals`, from the submitted maps.
- **Fix.** It uses the nodes of each member's last attempt, and the submitted ones only for a member that never had nodes.
- **Test.** The reproducer `operator/report_has_submitted_node_count`.
- **Cost.** An ensemble's `node_count` is now the number of nodes that its members' last attempts used.
