# Default fence loses values

Found by an independent tester. Test: `tests/reproducers/history/default_fence_loses_values.sh`.

Killing every fourth of 64 daemons after a default fence lost values, which had only 16 copies, and the message did not say so.
`auto` now streams only with `--on-failure abort`, or once MPI is initialized without `continue`. A loss is reported by a warning.
Open: `stream`, since a table that fits no node cannot outlive all holders of a value; and a job that uses libbanyan after `MPI_Finalize`.
