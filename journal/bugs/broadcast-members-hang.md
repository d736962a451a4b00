# `--broadcast` hung healthy members

The independent tester of resident trees found it: up to 15% of members stayed in `preparing` until the launch timeout. It also failed `test_each_node_runs_its_own_copy_until_the_job_ends` once in CI.

**Cause.** A node sent its blocks as soon as it entered the broadcast's fence. A peer that the job's announcement had not reached dropped them, and nothing sent them again.

**Fix.** While a job is being prepared, a node sends blocks only after the root's transfer request, which follows every node's vote. The work in `not-landed/broadcast.md` had found the same cause.

**Test.** The reproducer, and `PreparationFenceTest`, in which one node adds the job 50 ms late.

**Cost.** The transfer starts one round trip to the root later (not measured).
