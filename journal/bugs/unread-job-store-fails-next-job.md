# Unread job's store fails next job

Found by an independent tester. Test: `tests/reproducers/store/unread_job_store_fails_next_job.sh`.

A job whose ranks had exited kept its stores while its output was unread, so the fence of the next job on its slots exceeded the
node's limit. Cause, fix and cost are those of [the same bug after a lost node](lost-node-store-fails-queued-members.md).
