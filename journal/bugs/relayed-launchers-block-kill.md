# Relayed launchers kept `kill` and `stop` from the root

- **Found** from a tester's lead. On a host without a path to the root, launchers held all 16 relays of each node, and `kill` did not return.
- **Cause.** The commands that free a relay competed for it with those that hold it for a whole job.
- **Fix.** A relay request says whether it is long-lived, as those of `run` and `wait` are. Each node has four more relays for the others.
- **Test.** The reproducer `history/relayed_launchers_block_kill`.
- **Cost.** Up to eight more descriptors per daemon.
