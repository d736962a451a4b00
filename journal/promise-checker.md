# The promise checker for real processes

## Problem

The protocols' own tests share their authors' assumptions. This checker was written from the promises,
`banyan.h` and `docs/`, without reading `src/`. The control tree's shape was inferred from a job's TCP
connections. It must also handle 128,000 ranks when only 60 KiB can be fetched per machine.

## Design

- **Survivors come from `lost_ranks` alone.** The load has no agreement protocol of its own, so a
  disagreement becomes a hang or a `P2.agreement` violation.
- **Blocking calls have no timeout**, except the final drain. Polling would conceal a lost wake-up.
- **The pack step is half of the checker.** 60 KiB is 15 raw records per rank, so each machine applies the
  single-rank checks, and keeps per-node extremes of fences and views and per-pair message counts.
  Local runs use the same path. No other design was built.

| Measurement (shared 32-core machine) | Result |
|---|---|
| 128 real ranks, `--light`, 60 s | pack of 3.1 KB in 0.2 s |
| Synthetic 128,000 ranks, 45 rounds, 104 of 1,000 machines lost | 6.8 MB in all, largest pack 40 KB, checked in 4.9 s |

## Promises and checks

| Promise | Checks |
|---|---|
| P1 | `once`: one record file per rank. `job_map`: equal hashes and maps, and each rank on its node. `stray`: no record file is still locked; scenarios also search for any process of the job |
| P2 | `barrier`: all entered before any success. `get`: right bytes, no older version. `dead_participant`: no success if a participant failed before the last entry. `agreement`, `lost_ranks`: one outcome, naming dead participants. `deadline`: 10 s |
| P3 | `order`, `content`, `unsent`. `loss`: delivered implies received. `acknowledgement`: none to or from a failed node. `flush`, `outcome_order`, `spurious_failure`: failures are reported once, come last, and need a death |
| P4 | `deadline`: 10 s. `target`: 1 s or 7 s. `undetected`. `agreement`, `monotonic`, `final_set`. `fenced_message`, `fenced_success`: nothing after the verdict. `termination`: the dead node's ranks end |
| P5 | `death`, `resend` |
| Other | `only_failed_lost`, `completion` (no hang), `api.status`, `report`, `vacuous` |

`test_checker.py` makes each check fire on an altered history. Failed launches and the event descriptor
are not covered here.

## Results

All 144 scenarios (36 cases x 2 radixes x with and without a transfer; 20 to 80 nodes) passed in the last
run. Worst times over all survivors, in seconds:

| Fault | Detection | Fence failure |
|---|---|---|
| Crash, no transfer | 0.108 | |
| Crash during a transfer on 24 Mbit/s links | 0.946 | 0.946 |
| Crash below a frozen parent (10 s apply) | 1.869 | 1.915 |
| Silent: one node, three generations, a rack, all but one, one-way, under 1% loss | 6.072 | 6.161 |
| Silent, with a 3 s pause during the detection (10 s apply) | 8.018 | 8.018 |

No run violated P1 to P5. Findings:

- **The documented 8 s in which cut-off nodes end was wrong.** Ranks existed for up to 8.96 s after an
  outbound-only partition, and 8.10 s after a two-way one. The lease is up to 9 s. The fault model was
  changed to 10 s, not the timers. The check follows it, and now also enforces the documented 4 s after
  the verdict.
- **A transfer on saturated links leaves the 1 s crash target almost no margin.** The cause was not
  investigated.

Mistakes in the scenarios:

- The mid-transfer trigger waited only for rank 0's entry and a byte count. One fault came 0.1 s before
  the last entry, and the scenario's own assertion refused the run. It now waits for every entry.
- Faults first came at a nearly fixed phase of the heartbeat: the four runs of one freeze case were all
  detected within 5.2 s. With a seeded delay, that case reaches 6.1 s.
- One `nft` command took 2.5 s on an overloaded machine, too inexact to end a 3 s blackout. A set
  element's timeout ends it in the kernel.
- On a loaded machine 5 of 128 TSan tests put the first fault after the transfer, which lasts about
  0.7 s. The trigger parsed 40 whole record files after the transfer had begun, and `nft` took up to
  0.76 s. Records are now parsed incrementally, `nft` and its hooks are set up beforehand, and the trigger
  requests another large fence unless it sees a quarter to a half of the data delivered. At a load
  average near 400, 22 of 22 scenarios triggered at 25 to 29%, and a partition took at most 0.05 s.
  The final assertion is unchanged.
