# A second reader of a missing key waited less than 2 s

**Found by** the independent tester of the clients: `PMIx_Get` failed after 0.2 s, because another local rank had waited 1.8 s for that key.

**Cause.** Equal gets of one node shared a request, and with it the first one's timeout.

**Fix.** A get joins only a request whose timeout has not begun, and that waits for the owner's first commit if the get does.

**Test.** The reproducer `second_reader_gets_short_wait`. **Cost:** each later reader of a missing key repeats its own request every 50 ms.
