# Pending ifences fail late

Found by the independent tester of fences. Tests: `fence/pending_ifences_fail_late.sh`, `FenceTest.OneDecisionFailsAllPendingFencesOfASetWithALostRank`.

The last of 1,000 pending fences failed 28 s after a death, because each took two round trips. Nodes now report how many fences of the set
their ranks have entered, and one decision fails that many. Failing them locally would give ranks different lost sets. Two frames have new fields.

**Cost.** The changed frames.
