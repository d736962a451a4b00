# The event log lacked elections and daemons' hosts

- **Found** by the independent tester of the operator's commands. `election_started` never appeared.
- **Cause.** The writer dropped that type in daemons, and only a recovered root knew host names.
- **Fix.** Daemons write it, and each process knows its own host.
- **Test.** The reproducer `operator/log_lacks_daemon_events`.
- **Cost.** None.
