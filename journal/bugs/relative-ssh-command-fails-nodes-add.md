# A relative `--ssh-command` failed `nodes add` in another directory

- **Found** by a developer, in the code. It had status 125, with "cannot execute ./site_ssh".
- **Cause.** The tree keeps the command as it was typed, and `nodes add` executes it in its own directory.
- **Open.** No fix was tried.
- **Test.** The reproducer `launch/relative_ssh_command_fails_nodes_add`.
