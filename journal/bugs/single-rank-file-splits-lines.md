# A single rank's two streams split each other's lines

**Found by** the independent tester of output and exit statuses.

**Cause.** A single rank's lines were not held, but its two pipes are read in any order. `2>&1` on the launcher had the same fault.

**Fix.** A file that gets both streams gets assembled lines, as with several ranks. If the launcher's own streams are the same, the rank gets one
pipe, so the result is that of running it directly.

**Failed attempt.** One pipe for files too: the independent tester of the output fixes showed that stdio's blocks end inside a line, where the next
line of stderr then lands.

**Test.** The reproducer; `single_rank_buffered_stdout_splits_lines`; `test_streams_of_a_single_rank_keep_their_order_in_one_pipe`. **Cost:** a single
rank's incomplete line reaches such a file only when it ends.
