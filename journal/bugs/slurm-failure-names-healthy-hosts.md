# A failed Slurm launch named all hosts

The independent tester of launches found it: the message quoted only healthy ones.

**Cause.** Without spares or members, tasks did not announce themselves, so srun's failure was that of every host.

**Fix.** They always do, and a stalled step is split after 5 s. The bad host's own step then gives its cause.

**Test.** The reproducer.

**Cost.** One line on srun's stderr per host.
