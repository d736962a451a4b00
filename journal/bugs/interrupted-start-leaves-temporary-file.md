# An interrupted `start` left FILE.XXXXXX

- **Found** as a lead by an independent tester, and reproduced with a signal during the tree file's `fsync`.
- **Cause.** A destructor removes the temporary file, and a signal's default action runs none.
- **Fix.** Termination signals are deferred while that file exists, and after one the tree file is not created. A second signal or SIGKILL still
  ends the command at once.
- **Test.** `interrupted_start_leaves_temporary_file`.
- **Cost.** None.
