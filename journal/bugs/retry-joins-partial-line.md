# A retry's first line was joined to the lost attempt's last

**Found by** the independent tester of output and exit statuses: "0: 1200" from "1" and "200".

**Cause.** Only a daemon ended an incomplete line, and the lost one could not.

**Fix.** The launcher ends a job's incomplete lines when output of another run arrives. Without `-l` it still adds no newline.

**Test.** The reproducer `retry_joins_partial_line`. **Cost:** none expected.
