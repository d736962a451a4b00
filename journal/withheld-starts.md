# A start that waits for the queue store

A detached job's ranks start only once the store has that start. The wait overlaps the preparation, so it follows the choice of nodes, and it can last for hours.
Six reproducers showed the waiting job being treated as a running one: a drain was ignored, the attempt's time ran, and a node's loss failed it.

The first fixes asked whether the store "is failing" (all writers have failed, or one has hung for 30 s), polled that every 0.1 s, and replaced the run afterwards.
They missed shorter hangs, and a new root knew nothing of them.

| Option | Result |
|---|---|
| A lower threshold than 30 s | Not built. On a disk that slow, each replacement would be replaced again |
| Wait for the store before the preparation | Not built. The sync would no longer overlap the preparation, each job would need one more commit, and `kill`, `status` and signals would need a third state with slots but no run |
| Commit every start of a detached job on one node | Not built. It adds a commit to each member of an ensemble, for a case that needs a failed store |
| **A run becomes an attempt when its ranks are told to start** | Chosen |

- From the nodes' vote until the start, the run's result has `is_start_withheld`. A run that ends so returns to the queue, unless it was killed or has reached `--time-limit`.
  A stop and a drain end it the same way. The flag is in the run's record, so a new root decides alike.
- The root and the nodes count `--attempt-time-limit`, and the root `--signal`, from the start. `--time-limit` has a timer of its own, because it can now expire first.
- A start on one node normally precedes its commit, so a new root must take it as possibly done. After a wait of 0.1 s the root records the flag, and that start then waits for its commit.

A job whose store answers within 0.1 s has no further record or commit. If the root and the job's only node are lost before that record's commit, the job still has a failed attempt.
The preparation of a detached job is now bounded by `--launch-timeout` and `--time-limit`, and no longer by `--attempt-time-limit`.
