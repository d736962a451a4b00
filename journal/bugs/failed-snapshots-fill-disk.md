# Each failed snapshot appended all results again

- **Found** by a tester. An idle tree filled its file system.
- **Cause.** A retry could not know which results the file had.
- **Fix.** After a failure the writer reads the synced results, and creates a file with only the others.
- **Test.** The reproducer `queue_store/failed_snapshots_fill_disk`.
- **Cost.** That read is linear in all stored results, once per failure or failover.
