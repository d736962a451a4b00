# Under a file size limit, a rotation after a failover dropped submissions of queued jobs

- **Found** by a developer: the reproducer `event_log/paused_rename_overwrites_log` failed once on a loaded machine, with 11 of 301 submissions missing.
- **Cause.** The successor had repeated about 226 events, with another time and source. The next rotation did not take those for the same lines, and retained the older file's
  newest lines first. So the repeated ones used up the space below the limit of 512 KiB, and the only copies of the oldest were dropped. In 24 further runs, 19 files ended within 2 KiB of the limit.
- **Fix.** An event whose job has one of the same type in the current file is retained last.
- **Test.** `test_rotation_prefers_events_that_a_successor_has_not_repeated`.
- **Cost.** One more set per rotation.
