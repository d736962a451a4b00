# Independent check of overload handling, the launch's shortcut and the backup

A tester who wrote none of the code read the changes since 5f8a7ff3 to these subjects, and ran faults against them on a loaded machine, mostly on 3 CPUs.

## Findings

Both used 40 real nodes at radix 2 with the promise checker. Pauses of 1.8 s, one beginning every 0.25 s on nodes 1 to 19, are within the fault model,
but make the root consider the tree overloaded. The rules for thousands of starved nodes then applied to a tree with seven silent ones.

| Fault | Without the pauses | With them | Fix |
|---|---|---|---|
| A rank is killed, and five heads on its report's path pause in turn for 3 s | Known after 2.9 s | 16.0 s, because nobody was bypassed | e49ccbee: 7.9 s. `overload_delays_rank_death.py` went from 11.2 to 1.1 s. |
| A healthy host reaches only one other host | Nobody dies | Its nodes were declared dead, because nobody searched for a relay | The search stops only above 128 silent nodes. `NodeThatOneOfManyReachesSurvivesPausesOfOthers` failed with one of its four seeds before. |

With the same pauses a frozen node is known after 9.0 to 9.3 s. A further 3 s pause of the root made that 9.5 and 10.9 s, which the fault model lists as a condition.

The first reproducer failed twice. The victim was its node's only rank, so the finish report took a relay. And pauses in the order of the indexes caused the overload only at times.

## No finding

| Check | Result |
|---|---|
| 54 launches of 12 to 28 hosts, with 0 or 3 spares. One to four daemons are killed, frozen or paused within 80 ms after the last login. | No rank started twice or remained, and no pause failed a launch. A daemon that freezes before its vote ends the launch after 18.6 s, with no rank started. |
| 128 x 2 with 32 KB values; the backup and one daemon are frozen, 13 times | The fence failed after 4.5 to 4.6 s in 11 runs. In the other two the daemon froze during the launch, which ended after 8.4 s. The one earlier run over 10 s that has a log (10.8 s) was such a failed launch, whose bound is 30 s. |
| `test_default_fence.py` and `test_stream_scenarios.py` with a new seed | 19 of 20 passed, three at a time. The other read every value, but in 10.3 s instead of 10; alone it passed. |
| 8,860 simulated schedules with new seeds, of all cases | None failed. |

Not checked: node numbers near 65,536, the autogroup weights, and real trees above 128 nodes.
