# A dead node's rank overwrote the result of a rerun

**Found by** the independent tester of recorded histories: a rank wrote 2.6 s after `banyan run` had returned.

**Cause.** The job finished at the declaration of the death, before the node's lease had expired.

**Fix.** Unless this root has seen the node crash, the result waits for the rest of the lease and 0.5 s. Survivors are told as early as before. The
cluster simulator uses the same wait.

**Remaining.** A node whose port a firewall rejects counts as crashed, so its ranks can still outlive the result.

**Test.** The reproducer `dead_node_overwrites_rerun`. **Cost:** a job that ends right after the loss of a silent node returns 3.9 s (resident: 4.5 s)
after the declaration, and keeps its slots until then; its retry is later by as much.
