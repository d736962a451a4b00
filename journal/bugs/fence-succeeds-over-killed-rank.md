# A fence succeeds over a killed rank

Found by the independent tester of fences. Tests: `fence/fence_succeeds_over_killed_rank.sh`, `termination_test`,
`FenceTest.TerminatingParticipantDelaysTheDecisionUntilItsExitIsReported`.

A node confirmed its participants by their pidfds, which become readable only after a core dump and the release of the memory: 1 s for 4 GiB.
It now also reads each participant's flags and pending signals in `/proc`, and withholds its vote while every thread of one is terminating.
The exit itself then fails the fence, so the dead set has the rank first, and a process that outlives its first thread stays alive.
Behind a wrapper, the rank is the wrapper's process, as for every death.

Cost: one file in `/proc` per participant and fence. On four CPUs of a heavily loaded machine, a barrier took 3.3 ms instead of 1.6 at 1 x 64, 7.9 instead of 6.4 at 4 x 64,
and no longer at 4 x 1 (medians of 5).
