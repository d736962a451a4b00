# Puts after streamed gets exceeded the machine's limit

A tester found it. The stores took 93% of the machine's memory.

**Cause.** Gets borrowed the other nodes' shares, and those nodes granted the same bytes to their own puts.

**Fix.** The first half of a share is never lent. Gets borrow only while the machine is below half of its limit, and a node that runs a job with an unreserved table checks the machine before it grants its second half. The account is still the kernel's count of shared memory, so a node that runs only other jobs does not check it, and first halves that fill last can still pass it.

**Test.** The reproducer `puts_after_overflow_exceed_machine_limit`, and `GetsLeaveHalfOfTheMachineToPuts`.

**Cost.** Gets bypass the store from a third of the machine's memory on, instead of two thirds.
