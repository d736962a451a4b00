# A pause turned a success into status 124

- **Found** by the independent tester of the core. All ranks had exited with 0 after 1 s of 3, and a paused daemon held the votes.
- **Cause.** Nothing withdrew the cause that the root's timer had recorded.
- **Fix.** Each node's last vote says whether its ranks succeeded before `EndJob` and within the limit, counted from the arrival of the job. If all did and no node
  is lost, the job has succeeded.
- **Test.** `queue/pause_turns_success_into_time_limit` in the reproducers.
- **Cost.** None.

A pause of the ranks' own daemon was [fixed later](paused-daemon-hides-timely-exit.md).
