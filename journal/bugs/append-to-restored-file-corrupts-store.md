# An append truncated a restored jobs file within a record

- **Found** by a tester. The whole queue could not be resumed.
- **Cause.** A longer file was taken for the writer's own failed append.
- **Fix.** A writer never truncates. Any other inode or size is a failure, after which it writes a new snapshot.
- **Test.** The reproducer `queue_store/append_to_restored_file_corrupts_store`.
