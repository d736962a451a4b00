# A handler for one job hid a death in another

A tester of the connectors found it. A later handler for the second child never ran.

**Cause.** The daemon had a coarser filter than the client, so it counted a death as received that the client dropped. A filter of sources had the same fault.

**Fix.** The daemon gets the whole filter. It stays coarse for libpmix's client, which does not report later handlers of a code.

**Test.** The reproducer `handler_for_one_job_hides_death_in_another`.
