# A PMI get returned the value before a dropped put

- **Found** by a developer, in the code. A libbanyan fence exceeded the store limit, the next PMI barrier succeeded, and a reader got the older value, or none for a new key.
- **Cause.** The refused fence also drops the node's PMI puts, and only libbanyan's gets read the [tombstones](fence-succeeds-without-dropped-put.md).
- **Fix.** No fence drops a put of PMI-1 or PMIx. Such puts have blocks of their own, which later fences carry again. If the local store refuses one, the node's next PMI fence
  ends the job, also if a libbanyan fence has already reported the limit.
- **Rejected.** Tombstones in the PMI readers: a dropped batch of PMI-1 keys, or a dropped delta of PMIx, hides which keys it had, so all gets of that node or rank would fail.
  Ending the job at the drop: it races with a pending PMI fence, and ends a program that has handled the error.
- **Cost.** If the PMI values alone do not fit, the job's later libbanyan fences keep failing for the limit. Nothing on a get's path has changed.
- **Test.** The reproducers `store/pmi_get_ignores_dropped_put` and `store/pmix_get_ignores_dropped_put`. `store/pmi_barrier_ignores_refused_put` has the refused put.
