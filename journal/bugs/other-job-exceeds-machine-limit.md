# A second job's puts exceeded the machine's limit

- **Found** by a developer, in the code. The stores of 192 local nodes took 2,582 MiB under a limit of 2,193.
- **Cause.** One job's gets borrow other nodes' shares, and a node that runs only other jobs does not check the machine ([notes](puts-after-overflow-exceed-machine-limit.md)).
- **Open.** No fix was tried.
- **Test.** The reproducer `backup/other_job_exceeds_machine_limit`.
