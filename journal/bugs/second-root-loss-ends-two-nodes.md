# A tree of two nodes ended if its first candidate failed

The independent tester of the operator's tools found it: neither node started another candidate.

**Cause.** Node 1 needed an answer from a higher node as proof that the network works, and has none.

**Fix.** An answer from a lower node that cannot host a root counts too.

**Test.** The reproducer.

**Cost.** None.
