# Get not rerouted after earlier pause

Found by an independent tester. Test: `tests/reproducers/fence/get_not_rerouted_after_earlier_pause.sh`.

A get waited for a whole pause: each suspect that answered doubled the timeout. Estimates, including the initial one from the
fence's duration, now raise it to 0.2 s at most. Both unbounded estimates are in 15abd60, and could explain the CI failure of
`test_silent_nodes_delay_no_other_get_by_over_1_s` (3.05 s against a baseline of 1.81 s). That failure was not reproduced in 6 runs on one CPU.
