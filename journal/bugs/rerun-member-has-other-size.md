# A rerun member is smaller after a node's death

- **Found** by the independent tester of the operator's tools. Without `-n`, `--member-indexes 3` ran 3 ranks where the member had had 4.
- **Cause.** The default is one rank per slot of the live, undrained nodes, if `--members` divides that. A rerun does not know which nodes the first run had.
- **Rejected on paper.** Counting all nodes only for a rerun is wrong if the death preceded the first run. Counting them always changes
  the sizes of released commands on a tree with dead or drained nodes.
- **Fix.** The root keeps a replicated record of the rank counts of the last 1,024 ensemble commands without `-n`, by a hash of the command.
  `--member-indexes` takes its `-n` from there.
- **Not covered.** A changed command, another tree, a cold launch and programs with their own placement options take the current slots.
- **Tests.** The reproducers `queue/rerun_member_has_other_size` and `queue/rerun_member_grows_after_resume`.
- **Cost.** A record of up to 16 KiB is replicated for each such submission, and a rerun takes one more round trip.

The remainder is `changed_rerun_has_other_size`, expected to fail.
