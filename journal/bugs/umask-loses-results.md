# A umask without the owner's bits lost results

- **Found** as a lead by an independent tester. Without root and with 0277, the event log had only its first line, so `wait` gave 125 after `stop`. With 0177, `--broadcast` failed.
- **Cause.** The root and the daemons created their own files and directories under the inherited umask, and could not open them again.
- **Fix.** They clear the owner's bits of their umask. Ranks still get the launcher's.
- **Test.** `queue/umask_loses_results.sh`.
- **Cost.** None.
