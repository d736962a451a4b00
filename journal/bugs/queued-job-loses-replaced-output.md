# A queued job wrote to the file that its `--output` had named at the submission

**Found by** a tester, in two forms. After an earlier job had replaced the file, all output was lost with status 0. After a dependency had renamed it, the job emptied that archive.

**Cause.** The launcher opened the file at the submission, and the relay truncated that descriptor at the job's start.

**Fix.** The relay opens each path again before it truncates. If one names another file, the launcher takes the relay's descriptors through `/proc`.
A second open of the path by the launcher was rejected: a launcher may be stopped, and a rank may rename the file before it continues.

**Test.** The reproducers `queued_job_loses_replaced_output` and `queued_job_truncates_archived_output`, and two tests of queued jobs in `test_output_inodes.py`.

**Cost.** One more open of each file. A job whose output directory is gone by its start fails with 125. `--report` and `--trace` are still opened at the submission.
