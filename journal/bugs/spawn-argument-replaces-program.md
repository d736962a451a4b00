# A newline in a spawn's argument chose the program

A tester of site practice found it with MPICH 5.

**Cause.** MPICH escapes nothing, and the parser accepted repeated and unknown fields.

**Fix.** Any such line, or an empty one, fails the call. Input after the last `endcmd` ends the job before the request is sent.

An argument that contains `endcmd` and a whole further block is still well-formed up to that point. The rest of the real request then ends the job, before the spawn unless a read ends exactly there.

**Test.** The reproducer `spawn_argument_replaces_program`, and `RefusesASpawnWithANewlineInAnArgument` and `StartsNoSpawnThatAnArgumentHasEnded`.
