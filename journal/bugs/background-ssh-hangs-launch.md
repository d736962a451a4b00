# A launch waits for its timeout if the ssh command has -f

It was a lead, and a developer reproduced it. The launch ends with status 125 at `--launch-timeout`, and reports no response from the hosts.
With OpenSSH 9.2, `ForkAfterAuthentication yes` alone works, and `StdinNull yes` alone fails at once with the correct cause.

**Cause.** `-f` acts as both. The daemon gets no ticket, but ssh has already exited with status 0, which means a started daemon.

**Fixed** by [a check of the unread ticket](../other-launchers-settings.md). Waiting for the end of ssh's stderr is no remedy, because a control master keeps it open.

**Test.** `background_ssh_hangs_launch`.
