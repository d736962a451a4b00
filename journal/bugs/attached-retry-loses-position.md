# Queued jobs passed the retry of an attached job

- **Found** by a tester. Jobs of a lower priority ran between the attempts.
- **Cause.** The slots were freed when the ranks had exited, but the retry was queued only after the launcher had consumed the output.
- **Fix.** A failed run with retries left keeps its slots until its result, for at most 1 s. A stopped launcher must not block other jobs, which is
  the reason for the limit.
- **Test.** The reproducer `scheduler/attached_retry_loses_position`.
- **Cost.** Other jobs wait up to 1 s for the slots of such a run if its launcher is stopped.
