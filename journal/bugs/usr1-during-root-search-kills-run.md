# SIGUSR1 killed a launcher that was searching for the root

- **Found** by the independent tester of the operator's tools. The status was 138, and the report was the previous run's.
- **Cause.** `SIGUSR1` and `SIGUSR2` had their default action until a `Launcher` existed, and always with `--detach`.
- **Fix.** `run` ignores both from before it parses its arguments. A cold launch restores the default for its root, while signals are blocked.
- **Test.** `commands/usr1_during_root_search_kills_run` in the reproducers.
- **Cost.** None.
