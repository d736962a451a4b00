# A power loss dropped `FILE.nodes`

- **Found** by a tester. The resume was refused although every host refused connections.
- **Cause.** Its rename was not synced.
- **Fix.** The directory is synced.
- **Test.** The reproducer `queue_store/power_loss_drops_nodes_file`.
