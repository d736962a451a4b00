# A host with one line had 1,024 slots

- **Found** by the independent tester of the operator's tools. With the lines a, a, b, 18 members ran on b.
- **Cause.** `start` took a missing count for no limit, also if other hosts had counts.
- **Fix.** It then gives one slot, as placement does.
- **Test.** `queue/host_without_count_has_1024_slots` in the reproducers.
- **Cost.** Such a host runs fewer ranks than in 0.2.0.
