# `run --detach` lost printed ids, or hung on a socket

The independent tester of the queue's fixes found both regressions, before any release.

**Cause.** The ids were printed 128 at a time after a `poll`, but submitted only after 2,048. `head -1` could close the pipe in between, and a socket
stops reporting `POLLOUT` long before it is full.

**Fix.** The first 2,048 ids take one write. Omitting its `poll` made a full pipe block SIGTERM (`detach_ignores_signal_on_full_pipe`). Each write's jobs are submitted at once, and SIGPIPE waits for their commit.

**Tests.** `closed_pipe_leaves_printed_id_unknown` and `detach_hangs_on_socket`. **Cost:** a full stdout is polled every 10 ms.

The setup of `paused_submitter_loses_members` waited for exactly 2,048 members, and failed now that all printed ones run. It waits for at least that many, and checks that the submitter is still blocked.
