# A cyclic placement with a gap was not recognized

- **Found** as a lead by an independent tester. With a tree's middle node excluded, a long cyclic job had no one-round `PMI_process_mapping`.
- **Cause.** Rounds were compared as blocks of the tree's node indexes, which a gap splits.
- **Fix.** Blocks are renumbered for the job and joined first.
- **Test.** `options/cyclic_placement_with_gap.sh` and `JobLayoutTest.GapInTheNodesDoesNotSplitARound`.
- **Cost.** None.
