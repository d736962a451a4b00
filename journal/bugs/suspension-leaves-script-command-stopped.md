# script(1) stayed stopped after Ctrl-Z and `fg`

**Found by** a tester: the job hung until its time limit.

**Cause.** `script` reads `SIGCHLD` from a signalfd, and stops itself if the code is `CLD_STOPPED`. That signal stayed pending during the suspension, so the order of the stops did not help.

**Fix.** A stopped parent that blocks `SIGCHLD` and has a signalfd gets that signal from the daemon before its children stop. The kernel then discards the one with `CLD_STOPPED`.
Polling for parents that stop again was rejected, since it has no deadline.

**Open.** An exit's `SIGCHLD` is discarded likewise while any other is pending, and `script` then never waits for its child. A program that exits right after the `SIGCONT` hung 2 of 14 runs on a loaded machine.
The tester's script has that timing, and is kept as the expected failure `script_command_misses_exit_after_suspension`.

**Test.** The reproducer, whose program exits only after `script` has read its signal. **Cost:** one read in `/proc` per parent and suspension. The watchdog's stop at an expired lease does not wait for parents, and lacks this.
