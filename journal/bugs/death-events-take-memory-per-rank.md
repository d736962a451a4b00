# Each death cost each PMIx survivor 4.8 KiB at once

A reviewer found it: 4.9 MiB for 1,000 deaths.

**Cause.** The client built all events of a report before any handler ran.

**Fix.** It queues the set, and builds one event at a time.

**Test.** The reproducer `death_events_take_memory_per_rank`.

**Cost.** The callback of a non-blocking call can run before the last events of an earlier report. libpmix's client is unchanged.
