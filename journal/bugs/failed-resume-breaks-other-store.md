# A resume that lost to a plain start broke the new store

- **Found** by a tester. The next resume named an intact file as foreign.
- **Cause.** It added `tree-2` without checking that the directory still had its queue.
- **Fix.** A generation is added only beside the previous one of the same queue.
- **Test.** The reproducer `queue_store/failed_resume_breaks_other_store`.
