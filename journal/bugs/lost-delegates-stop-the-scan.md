# The loss of all delegates' machines stopped the search

- **Found** by the promise check. When the machines of 1,999 of 2,000 nodes vanished within 1.6 s, the survivor was declared dead.
- **Cause.** The root did not scan the sectors of silent delegates unless some kernel answered, because that might be an outage.
- **Fix.** It always scans them. When the first node answers again, the silent delegates get 0.8 s before they are replaced, which is what the
  [earlier attempt](../mass-failure.md#a-failure-that-takes-every-delegate) lacked. The test for an outage is gone.
- **Test.** `SurvivorOfLostMachinesIsFound`, which was disabled.
- **Cost.** During an outage in a search the root dials within the scan's budget.
