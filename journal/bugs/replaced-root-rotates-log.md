# A replaced root rotated the event log again

- **Found** by the independent tester of the job queue. A root paused within a rotation, resumed after its successor's, and renamed the new file
  over `FILE.log.1`: about 3,700 of 8,500 queued jobs had no event. No release reads and sorts within a rotation.
- **Cause.** Nothing checked that the path still named the file whose size was measured.
- **Fix.** The rotation holds that file open, and compares the inodes before the append and before the rename.
- **Test.** The reproducer `operator/replaced_root_rotates_log`, which aims the pause by polling. There is no deterministic test.
- **Remains.** A pause between the last comparison and `rename`, which takes no condition. A file lock would close that window,
  but a paused root that holds it would stop all rotation.
- **Cost.** One more `open` per write of the log.
