# --signal killed a member's step

A tester found it. With `--signal XCPU` the ranks were killed without their warning. With `TERM` they had 5 s.

**Cause.** A member's signal reached its steps only through the inner launcher, which forwards `USR1` and `USR2`, ends its job at
a termination signal, and dies of the others.

**Fix.** The root sends every signal to the steps itself. The inner launcher discards a signal whose sender is its daemon, so the
script's own `kill` and `timeout` still work. Moving the launcher out of the script's process group was rejected: Slurm would
still signal it, and the daemon would kill it at once when an ending script exits.

**Test.** The reproducer `warning_signal_kills_step`, `test_step_gets_each_signal_of_its_member_once` and
`test_script_can_signal_its_step`.

**Cost.** A script that forwards its signal to the launcher by itself delivers it twice, as before.
