# Ctrl-Z made a spawn fail

A tester of signals found it. A respawn waited for the slots of stopped ranks, and was refused.

**Cause.** Its 5 s ran during the suspension.

**Fix.** They restart while the owner is suspended.

**Test.** The reproducer `suspension_refuses_spawn`.
