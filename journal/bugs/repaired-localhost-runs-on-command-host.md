# `nodes add` started the node `localhost` on the command's host

A tester found it. The launch host's node of `--hosts localhost,n1,n2` was repaired from n1, and then ran on n1.

**Cause.** A repaired node keeps its old name, which the spawn resolved on the command's machine.

**Fix.** The node keeps the name, but off the launch host the spawn goes to the tree's `launch_host`.

**Test.** The reproducer `repaired_localhost_runs_on_command_host`.

**Cost.** None.
