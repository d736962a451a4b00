# A task prolog made a --broadcast job load the node's old library

A tester found it. The prolog prepended a directory to `LD_LIBRARY_PATH`.

**Cause.** The daemon added the copies' directory before the prolog ran.

**Fix.** It puts that directory first again afterwards.

**Test.** The reproducer `task_prolog_hides_broadcast_libraries`.

**Cost.** None.
