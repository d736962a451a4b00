# A single rank's two streams split each other's lines

**Found by** the independent tester of output and exit statuses.

**Cause.** A single rank's lines are not held, but its two pipes are read in any order. `2>&1` on the launcher had the same fault.

**Fix.** If both streams have one destination, the rank gets one pipe.

**Test.** The reproducer; `test_streams_of_a_single_rank_keep_their_order_in_one_pipe`. **Cost:** none expected.
