# A poll missed a message whose delivery its sender had seen

The independent tester of the core found it, without any fault.

**Cause.** The daemon announced a message in the receiver's result page only in a later flush, which the acknowledgement could overtake.

**Fix.** It announces the message when its last fragment arrives.

**Test.** `poll_misses_acknowledged_message`, which failed without the fix. It is a 10 s load and not deterministic.

**Cost.** One more store to the result page per message; not measured.
