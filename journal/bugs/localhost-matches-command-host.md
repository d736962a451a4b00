# A tree's `localhost` was taken for the command's host

- **Found** by the independent tester of the operator's tools. `nodes drain` and `--exclude` selected wrong nodes on another host.
- **Cause.** The aliases came from the machine of the command.
- **Fix.** The tree's description has its launch host, whose aliases replace them.
- **Test.** `queue/localhost_matches_command_host` in the reproducers.
- **Cost.** None.
