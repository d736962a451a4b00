# Renaming a run directory lost later `%t` output

**Found by** the independent tester of the clients; a regression from bugs/rank-files-exceed-open-files.md. The job failed with 125.

**Cause.** Below about 65,000 open files, the daemon reopened separate stdout and stderr files by path for each write, whatever its load.

**Fix.** The files stay open and count towards the node's load. Only when a job's ranks need those descriptors are they closed and reopened by path.

**Test.** The reproducers `renamed_rank_file_loses_output` and `open_rank_files_yield_to_later_job`. **Limit:** a rename still needs 10 open files per
rank on the node and 8 per job, beyond the first 192.

**Cost.** Up to two more open files per rank.
