# A cold retry lacked the slots of its own member

- **Found** by the independent tester of the operator's tools. With one host that could not start, retries were refused beside idle nodes.
- **Cause.** A member added slots only if all of its nodes had started.
- **Fix.** It adds those of each node that has started.
- **Test.** `queue/cold_retry_lacks_slots_of_failed_member` in the reproducers.
- **Cost.** None.
