# A shrink's repetition is paired with the program's own fence

The independent tester of the core found it. After a death, a shrink and a pending fence over the survivors both returned `BANYAN_ERR_INVALID_ARGUMENT`.

**Cause.** The library repeats a failed shrink over the smaller set, where it counts among the program's own calls.

**Failed attempt.** The daemon gave each repetition a tag that identifies the set which the program passed. The script passed. But survivors that pass
different sets, because only one knows of a death, meet only through those repetitions, and then hung. A hang after a death is worse, so it was undone.

**Rejected.** A tag for every shrink would turn a mismatch of a shrink and a fence into a hang.

**Test.** `shrink_pairs_with_subset_fence`, an expected failure.
