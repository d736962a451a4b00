# The `--log` file of a run on a resident tree omitted its steps

A tester found it. The file did not say which step had failed, unlike that of a cold launch.

**Cause.** The launcher selected the events by its own job ids, and no event said to which job a step belonged.

**Fix.** The events of an unfinished step have the field `script_job_id`, and the launcher follows it.

**Test.** The reproducer `resident_run_log_omits_steps`.

**Cost.** An optional field in the event log and in `EventEntry`. Earlier releases ignore it.
