# An interrupted `start` left a dead tree's file

- **Found** as a lead, and reproduced by a developer with SIGTERM during `link`.
- **Cause.** The deferred signal was raised after the file's creation and before `DetachTree`, so the root stopped the tree.
- **Fix.** `start` writes that frame while the signal is still deferred. It then ends by the signal, and the file's tree runs.
- **Limit.** SIGKILL or a second signal in that interval still leaves the file, which `stop` removes.
- **Test.** `tests/reproducers/stop/interrupted_start_leaves_dead_tree_file.sh`.
