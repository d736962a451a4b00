# A set-group-ID orphan outlived its job

**Found by** the independent tester of the guards, with `ssh-agent`.

**Cause.** An unprivileged daemon may read neither its environment nor, with `prlimit`, its tag.

**Fix.** The tag is read from `/proc/PID/limits`.

**Test.** The reproducer `setgid_orphan`. **Cost:** none expected.
