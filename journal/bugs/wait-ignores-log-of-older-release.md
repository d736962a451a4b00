# `wait` ignored an event log of 0.2.0

- **Found** from a tester's lead. It gave 125 for jobs whose results were in the log.
- **Cause.** It read only `exit_status`, a field that 0.2.0 does not write.
- **Fix.** Without the field it parses the message. It still gives 125 if a job's name or reason resembles a status, or if the log has two different
  results, as a root of 0.2.0 that was cut off could write.
- **Test.** The reproducer `queue/wait_ignores_log_of_older_release`, whose lines follow a log that 0.2.0 wrote.
- **Cost.** None.
