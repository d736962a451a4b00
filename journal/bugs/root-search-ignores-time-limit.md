# The time limit omitted the search for the root

- **Found** by the independent tester of the operator's tools. A rank started after 2 s with a limit of 0.5 s.
- **Cause.** The limit began after the jobs were planned.
- **Fix.** An attached run counts from the command's start, and ends its search at the limit.
- **Test.** `queue/root_search_ignores_time_limit` in the reproducers.
- **Cost.** None.
