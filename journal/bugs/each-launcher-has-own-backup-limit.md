# Each launcher's backup could take a third of the memory

- **Found** by a developer, in the code. The backups of five launches took 209 MiB in a cgroup of 192 MiB, and that of one launch with the same five jobs 67 MiB.
- **Cause.** Each backup has its own account.
- **Open.** No fix was tried.
- **Test.** The reproducer `backup/each_launcher_has_own_backup_limit`.
