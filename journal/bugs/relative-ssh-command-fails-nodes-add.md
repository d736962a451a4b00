# A relative `--ssh-command` failed `nodes add` in another directory

- **Found** by a developer, in the code. It had status 125, with "cannot execute ./site_ssh".
- **Cause.** The tree keeps the command as it was typed, and `nodes add` executes it in its own directory.
- **Fix.** The tree keeps the directory of `start`, and `nodes add` spawns from there if it exists.
- **Rejected.** To make the program's path absolute, which would miss arguments such as `-F config` and `-i key`.
- **Test.** The reproducer `launch/relative_ssh_command_fails_nodes_add`.
