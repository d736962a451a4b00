# A killed step claimed that its output was blocked

**Found by** a review. **Cause.** Every discard of output had the warning, also for a launcher that was gone.

**Fix.** Only a stalled reader gives it. The result already names a lost launcher or an ended script.

**Test.** `test_step_that_ends_with_its_script_has_no_warning`. **Cost:** none.
