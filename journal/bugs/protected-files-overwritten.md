# A retry's output and another command's tree file could be overwritten

**Found by** the independent tester of output and exit statuses, with `wait --report log.retry1` and `run --trace a.tree`.

**Cause.** The check knew only the first attempt's file names, and only the tree of `--tree`.

**Fix.** `wait --report` checks every attempt's names. For tree files see bugs/member-output-overwrites-tree-file.md.

**Test.** The reproducer `protected_files_overwritten`. **Cost:** none expected.
