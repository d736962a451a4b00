# The ranks of a step got the `HOSTNAME` that their script had exported

**Found by** a tester. It was a regression of the record of [variable origins](../variable-origins.md), and never released.

**Cause.** A node replaces only a value that names the launch host, and that of a nested job is the outermost launcher's.

**Fix.** A launcher in a rank changes its own host's name to the launch host's, unless an option of the member has set the variable. Local daemons now replace the name too,
because they may run on another host than the outermost launcher.

**Test.** The reproducer. **Cost:** none.
