# A large wrapped program's SIGKILL gave status 1

- **Found** by the independent tester of 30076478. Behind `model || exit`, a killed program with 3 GiB gave status 1, not 137.
- **Cause.** The poll for wrapped programs reported the death during the release of memory. A peer's abort then preceded the wrapper's status.
- **Fix.** 5060b8a0 removed that poll, which had caused other regressions too.
- **Test.** The reproducer `wrapped_large_rank_loses_status`.
- **Cost.** A wrapped program's death is again reported only at its wrapper's exit.
