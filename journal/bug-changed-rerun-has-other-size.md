# A changed rerun had another size, and a cyclic one other ranks per node

- **Found** as the remainder of [an earlier bug](bug-rerun-member-has-other-size.md), and as a lead. After a node's death, a rerun with another argument
  had 3 ranks instead of 4. With a cyclic placement, a member that had filled one node was spread over all nodes.
- **Causes.** Only an identical command found the recorded size. The selected members were placed as if the command had `-n`.
- **Rejected on paper.** A usage error if recorded ensembles differ in size would stop released commands that get the right size.
- **Fix.** A command without a record takes the size of the last whole ensemble with the same `--members`, `--nodes` and `--ppn`. A size that comes from a
  record is not recorded, or the same rerun of a later ensemble would get it. Without `-n`, the selected members fill their nodes.
- **Not decidable.** A changed rerun of an older ensemble is the same command as that of the last one, and a cold launch or another tree has no record.
  With `-n`, the hosts may be the whole ensemble's or only the members' share, so a cyclic rerun uses them all; `--nodes` keeps the share.
- **Not affected.** Programs with their own placement options: `resolve_program_counts` takes their size from the command alone.
- **Tests.** `queue/changed_rerun_has_other_size`, `queue/rerun_member_grows_after_resume` and a cyclic case in `program_placement_test.cpp`.
- **Cost.** The record grows from at most 16 to 24 KiB. A new ensemble that is submitted in parts also takes the last whole one's size.
