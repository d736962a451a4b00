# A job's environment stayed in the store after `stop`

- **Found** by a tester. It was in a `submission` file.
- **Cause.** Those files were removed only by a later root.
- **Fix.** No command writes such files any more. `stop` also removes temporary files.
- **Test.** The reproducer `queue_store/environment_outlives_stop`.
