# A nested job got the enclosing rank's RANK and WORLD_SIZE

A tester found it. Both ranks of an evaluation had `RANK=0 WORLD_SIZE=4`.

**Cause.** The lists of variables to remove lacked those of `--framework`.

**Fix.** The launcher removes whatever the enclosing launch has set ([variable-origins.md](../variable-origins.md)). Adding the
names to the list would have removed a user's own `RANK`.

**Test.** The reproducer `framework_variables_reach_nested_job`.

**Cost.** See that file.
