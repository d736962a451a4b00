# A killed launcher cost the ranks' files their last lines

**Found by** the independent tester of the output fixes; a regression from bugs/dev-stderr-truncates-rank-file.md.

**Cause.** A job's removal closed its pipes unread, and a stopping daemon did not wait for its writes.

**Fix.** A removed job's pipes are drained into their files, and an orderly shutdown waits up to 2 s for that.

**Still open.** A daemon that is killed or fenced out loses what the pipes hold: see bugs/rank-file-lags-behind-rank.md.

**Test.** The reproducer `killed_launcher_loses_rank_file_lines`. **Cost:** none expected.
