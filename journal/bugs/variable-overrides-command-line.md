# Inherited variables overrode the command line

The independent tester of launches found it: for example `HYDRA_BINDING=core:1` beat `--map-by slot:PE=2`.

**Cause.** Precedence went by option name, although several options set the same fields.

**Fix.** A variable changes no field that is already set.

**Test.** The reproducer.

**Cost.** None.
