# A shrink's repetition was paired with the program's own fence

The independent tester of the core found it. After a death, a shrink and a pending fence over the survivors both returned `BANYAN_ERR_INVALID_ARGUMENT`.

**Cause.** The library repeats a failed shrink over the smaller set, where it counted among the program's own calls.

**Fix.** The daemon gives each repetition a tag that identifies the set which the program passed. That serves older libraries too.

**Rejected.** A tag for every shrink would turn a mismatch of a shrink and a fence into a hang.

**Test.** `shrink_pairs_with_subset_fence`, which failed without the fix.

**Cost.** Survivors that pass different sets to `banyan_shrink` no longer meet in a repetition. As for any collective, they must pass the same set.
