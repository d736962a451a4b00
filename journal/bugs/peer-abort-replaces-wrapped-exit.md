# A peer's abort replaced a wrapped Open MPI rank's exit status

**Found by** the independent tester of the clients: status 14 and the wrong rank in 4 of 148 runs under load. It was a regression of
[the fix for a lost abort code](abort-code-lost-to-later-exit.md).

**Cause.** The daemon learned that a wrapped PMIx program had ended only from `banyan-pmix`, and the announcement of the abort could arrive first.

**Fix.** `banyan-pmix` reports the inode of each client's socket. The daemon finds its owner among the rank's processes, and checks that process
itself at an abort, as for PMI-1. A check of the connection would not suffice: an exiting process closes its sockets one at a time.

**Test.** The reproducer `peer_abort_replaces_wrapped_exit`, which stops `banyan-pmix` to force the order.

**Cost.** One socket lookup and one listing of the rank's descriptors per `PMIx_Init`. The race remains for a client that does not descend from
its rank's process, or that is one of several unreadable processes of its rank.
`peer_abort_replaces_orphan_exit` shows the first case, as an expected failure. A search of all processes' descriptors at each such `PMIx_Init` was not built.
