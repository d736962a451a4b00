# Default fence loses values

Found by the independent tester of clients' histories; the case with MPI by the tester of the clients. Tests:
`history/default_fence_loses_values.sh`, `mpi/mpi_step_disables_collected_fence.sh`, `tests/promises/test_default_fence.py`, and
`StreamTest.AutoCollects*` and `FenceOfLibbanyanWaits*`.

Killing every fourth of 64 daemons after a default fence lost values, which had only 16 copies, and the message did not say so.

`auto` now streams only with `--on-failure abort`, or while every node has initialized MPI (without `continue`) and none libbanyan.
The first fix missed jobs that use libbanyan after `MPI_Finalize`. There `banyan_init` now starts to pull the tables that MPI's fences
have streamed, and a node confirms no later fence before it holds them, because a block mixes the puts of both interfaces.
A loss between `MPI_Finalize` and that point still ends the job, as it would have at the streamed fence.
The job's one message names the lost value before the lost nodes. A separate warning, tried first, was absent from the report.

## What remains: `--fence-data stream`

`stream` accepts a table that no node's store can hold. So each node lacks some value, and if all other nodes are lost, the survivor cannot
read it. No placement or code avoids that: a node's store has fewer bits than the table. For a table that fits, waiting until every node
holds it is `collect`. The expected failure is `fence/stream_loses_values_with_all_holders.sh`. A full store likewise cannot take over
a lost copy; gets there return `BANYAN_ERR_LIMIT_EXCEEDED`, and the loss of the last copy still ends the job.

## Replaced tests

`test_default_fence.py` and `random_schedules.py` needed the default to stream under `continue`. Each case now runs with `stream`, with
its limits, timing, load and seeds. The survival cases and the random schedules also run with `auto` under `continue`, which collects. `auto` under
`abort`, which streams, runs the loss of every holder, both cases of silent nodes, the outages, and the pause of relays and holders. The other
random schedules need a job that outlives a death.
An independent check found the first replacement weaker: `large_stream` drew other schedules than `auto` had, because seeds derive from test
names; no random schedule ran under `abort`; and `frozen_machine` did not run with `auto`. All three are corrected.
`StreamTest.Auto*` select `abort`. Three reproducers that would have collected now also, or instead, stream.

## Cost

docs/performance.md has the times on one shared machine.
