# A changed rerun has another size, and a cyclic one other ranks per node

- **Found** as the remainder of [an earlier bug](rerun-member-has-other-size.md), and as a lead. After a node's death, a rerun with another argument
  had 3 ranks instead of 4. With a cyclic placement, a member that had filled one node was spread over all nodes.
- **Causes.** Only an identical command finds the recorded size. The selected members are placed as if the command had `-n`.
- **Rejected on paper.** A usage error if recorded ensembles differ in size would stop released commands that get the right size.
- **Failed attempt.** A command without a record took the size of the last whole ensemble with the same `--members`, `--nodes` and `--ppn`, and the selected
  members filled their nodes. An independent tester showed that an unrelated ensemble then changed an identical command's members from 4 ranks to 2, with
  status 0. The tester also had a lead: cyclic members that share nodes got 3 and 1 ranks per node in place of 2 and 2.
- **Why it was undone.** Recording the inherited size would keep a command's parts equal, but its first part would still take an unrelated ensemble's size.
  The tree cannot distinguish a changed rerun from a part of a new ensemble.
- **Not affected.** Programs with their own placement options: `resolve_program_counts` takes their size from the command alone.
- **Tests.** `queue/changed_rerun_has_other_size`, which passes since [such a rerun needs `-n`](../other-launchers-settings.md). `connectors/other_ensemble_resizes_members` must pass.
