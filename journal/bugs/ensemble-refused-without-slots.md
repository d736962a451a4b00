# A tree without slot counts refused an ensemble that had to queue

- **Found** by the independent tester of the operator's tools. 1,025 members on one node were a usage error.
- **Cause.** The limit of ranks per node was applied to all members together.
- **Fix.** On a resident tree it applies to one member.
- **Test.** `queue/ensemble_refused_without_slots` in the reproducers.
- **Cost.** None.
