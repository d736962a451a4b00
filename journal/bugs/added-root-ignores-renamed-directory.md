# A root on an added node missed the renamed directory

- **Found** by a tester. A finished job ran again after a power loss.
- **Cause.** `nodes add` gave its daemons the first path.
- **Fix.** It gives them its own if the original is gone and the store is there.
- **Test.** The reproducer `queue_store/added_root_ignores_renamed_directory`.
