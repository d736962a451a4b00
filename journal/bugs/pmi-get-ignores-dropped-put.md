# A PMI get returned the value before a dropped put

- **Found** by a developer, in the code. A libbanyan fence exceeded the store limit, the next PMI barrier succeeded, and a reader got the older value, or none for a new key.
- **Cause.** The refused fence also drops the node's PMI puts, and only libbanyan's gets read the [tombstones](fence-succeeds-without-dropped-put.md).
- **Open.** No fix was tried. The first tests, without libbanyan, did not show it: a PMI-1 or PMIx fence that exceeds the limit ends the job.
  Nor did a PMIx put that was only committed, because it enters the store at its rank's next PMIx fence.
- **Test.** The reproducers `store/pmi_get_ignores_dropped_put` and `store/pmix_get_ignores_dropped_put`.
