# Fixes that are written but not in the product

There was no time for the full CI or an independent test of these. Their bugs remain in the README's known issues.
Each diff includes the tests and journal entries written so far, and applies with `git apply --3way`.

| Family | Subject | Diff |
|---|---|---|
| A | A resident root acts only after a quorum holds its decision | `git diff 36664f5 b6f5fdc` |
| B | Elections, leases and a new root's record fetch | `git diff 36664f5 8d62684` |
| C | PMIx fences entered per rank | `git diff 0eceb74 f473902` |
| D | A rank's state and fences per interface | `git diff fa5c5e5 5a17572` |
| G | The default fence, and the store's accounting | `git diff 0eceb74 9cc66bd` |

B also needs the paging that 8ea39b2 removed. C and D both change `pmix_server.cpp` and `job_context.*`: apply D first.
