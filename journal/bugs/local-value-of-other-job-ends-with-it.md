# A PMIX_LOCAL value ended with its owner's job

A tester of the connectors found it. A participant of the fence on the same node got `PMIX_ERR_NOT_FOUND`.

**Cause.** A fence across jobs copied only the remote scope.

**Fix.** It also copies the entries in which the local scope differs. They never leave the node.

**Test.** The reproducer `local_value_of_other_job_ends_with_it`.

**Cost.** They count towards the reader's `--store-limit`.
