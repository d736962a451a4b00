# Stalled logins failed a launch with one port per node

**Found by** a tester. It was a regression of the return of stalled spawns to the root, and never released.

**Cause.** The parent killed its ssh clients, but the remote commands ran on and took the port. Only the daemons of orphaned slots waited for a port.

**Fix.** The parent names the spawns that it has abandoned, and their new daemons wait for the port too. A first version marked all returned slots,
which would have delayed the report of a plain port conflict by 11 s.

**Test.** The reproducer. **Cost:** one more field of `LaunchProgress`. On a stalled host, a port that another program holds fails the launch up to 11 s later.
