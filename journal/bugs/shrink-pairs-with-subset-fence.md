# A shrink's repetition is paired with the program's own fence

The independent tester of the core found it. After a death, a shrink and a pending fence over the survivors both returned `BANYAN_ERR_INVALID_ARGUMENT`.

**Cause.** The library repeats a failed shrink over the smaller set, where it counts among the program's own calls.

**Failed attempt.** The daemon gave each repetition a tag that identifies the set which the program passed. The script passed. But survivors that pass
different sets, because only one knows of a death, meet only through those repetitions, and then hung. A hang after a death is worse, so it was undone.

**Fix.** All shrinks over a proper subset share one tag, whether they are first calls or repetitions, so survivors with different sets still meet.
A mismatch of such a shrink and a fence now waits instead of failing. No repetition reaches the set of all ranks, so a shrink over it needs no tag,
and the most common mismatch is still reported.

**Test.** `shrink_pairs_with_subset_fence`.
