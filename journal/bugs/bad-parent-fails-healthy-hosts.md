# With agents, one bad host failed the hosts below it

The independent tester of launches found it: a parent without a resolver failed its healthy children.

**Cause.** Only ssh spawns went back to the root after a failure.

**Fix.** Agent spawns do too.

**Test.** The reproducer.

**Cost.** After a failed spawn, the root starts the rest of that parent's hosts itself.
