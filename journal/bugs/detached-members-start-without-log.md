# Detached members started although another's log could not be created

**Found by** the independent tester of resident trees.

**Cause.** With `--detach` only the nodes opened the files.

**Fix.** The launcher creates the files without `%t` of an ensemble before it submits anything.

**Test.** The reproducer `detached_members_start_without_log`. **Cost:** none expected.
