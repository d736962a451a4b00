# Idle connections made the PMIx port reject ranks

The independent tester of the guards found it. With over 4,096 silent connections of another user, `PMIx_Init` failed.

**Cause.** Once the listener's queue is full, the kernel uses SYN cookies, which bypass `TCP_DEFER_ACCEPT`. A rank was
then accepted before its handshake, and closed for the lack of one.

**Fix.** A connection of our own user may take 600 s to send its handshake, and blocks nothing meanwhile. Other users'
connections are closed at once.

**Tests.** The reproducer `pmix_idle_connections`.

**Cost.** A silent connection of the same user holds a descriptor for 600 s.
