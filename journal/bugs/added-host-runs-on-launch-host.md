# `nodes add HOST` started the daemon on the launch host

A tester found it. After `start --hosts $(hostname)`, `nodes add n1` returned 0, and the launch host ran the ranks of "n1".

**Cause.** The local spawn method is selected for every name of the launch host, but `nodes add` refused other hosts only if the
first host was a loopback name.

**Fix.** A tree with local spawns takes a new name only if it already has a host other than the launch host, which proves that its
names are labels. The same mistake elsewhere: such a tree with an `--interface` refuses the command on another machine.

**Test.** The reproducer `added_host_runs_on_launch_host`. The second refusal has no test.

**Cost.** `start --spawn local --hosts $(hostname)` can no longer get further labels; `--local-nodes` still adds nodes.
