# The wait for descendants turned a success into status 124

- **Found** as a lead without a script. `banyan run -n 1 --time-limit 0.5s sh -c 'sleep 100 &'` returned 124, although the rank had exited with 0 at once.
- **Cause.** A node compared the limit with the end of its wait for descendants, filters and files, not with its ranks' exits.
- **Fix.** At the limit, or at `EndJob` if that is earlier, the node checks whether a rank is running. If none is, only the `SIGKILL`
  5 s later, which cuts filters short, still gives 124.
- **Tests.** The reproducer `status/descendant_turns_success_into_time_limit`, and `TimeLimitDuringTheWaitForDescendantsIsNoFailure` and
  `TimeLimitThatKillsAFilterIsAFailure` of `JobProtocolTest`.
- **Cost.** One timer per node and job with a limit.
