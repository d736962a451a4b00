# A single rank's stdout was written to the launcher's stderr

**Found by** the independent tester of the clients; a regression from bugs/single-rank-file-splits-lines.md. With `>log 2>>log`, the script's next
line overwrote the job's output, with status 0.

**Cause.** The merged stream went to descriptor 2, which has its own offset if the file was opened twice.

**Fix.** It goes to descriptor 1. A message of the launcher still ends its incomplete line.

**Test.** The reproducer `single_rank_stdout_goes_to_stderr`. **Cost:** none.
