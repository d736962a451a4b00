> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/admission-review.md`; its commits and figures are not those of the product.

# Review of the queue, retries, output, event log and broadcast

A reviewer who wrote none of it read this code as of 15abd60, and then ran a mixed load on resident trees of 8 to over 100 local nodes. Six clients submitted
jobs with stdin, retries, broadcasts, ensembles, signals and time limits, and compared every status and output with the expected one. The root
was killed or paused about once per second. Variants added a low descriptor limit, paused daemons, and crashes with joins.

## Bugs

Each was reproduced with real processes, and has a test.

| Found by | Bug | Fix |
|---|---|---|
| The load, once in about 450 commands with joins | A failed job ended with status 0. The lost root had acknowledged the failure without committing it. The node was not in the successor's first majority, so nothing held back its resent vote, which preceded its resent report. | That vote is not kept for a new root. The node casts it again once the reports are acknowledged. |
| The load | A node that got a job's spec from a new root lacked `BANYAN_RETRY_COUNT`. | Both roots build the environment in one function. |
| Reading that fix | An enclosing job's `BANYAN_RETRY_COUNT` preceded the job's own. | It is replaced. |
| Reading | `status --stacks` permanently stopped a rank that slept uninterruptibly: the killed tracer left the `SIGSTOP` of `PTRACE_ATTACH` pending. | `SIGCONT` follows a timeout. |
| Reading | With 12,000 members, a cold `run --log FILE` renamed 90% of its events over an unrelated `FILE.1`. | Only a resident tree's log is rotated. |
| Reading | `--broadcast --spare-nodes` replaced every node that lacked the program. | A broadcast program is not a required path. |

The simulator's `admission` case had found neither of the first two. After the fixes, 793 commands under 126 faults of the root, most with paused daemons,
all had the expected result.

## Not changed

- A new root restarts the 15 s after which a vanished launcher's jobs are killed. While roots were replaced every second, such jobs held up the queue for 110 s.
- `run --tree --log` reads the tree's log at its end, so it lacks events that two rotations have dropped.
- On paper, another job's spawn can briefly inherit the descriptor of a broadcast copy, and so cause `ETXTBSY`. Three ensembles of 500 members on 4 cores never did.
