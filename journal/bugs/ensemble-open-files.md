# Members failed with "Too many open files" at the documented limit

- **Found** by the independent tester of guards and limits. 4 to 10 of 16 members got 125.
- **Cause.** A rank needs about twice its descriptors until it is executed. Each job could have 64 such ranks, and admission reserved 64 descriptors
  for a daemon that uses about 75.
- **Fix.** A job's first pending spawn uses its own share. Further ones need room in the node's limit. Jobs that share a node leave 192 descriptors.
- **Test.** The reproducer `guards/ensemble_open_files`.
- **Cost.** Under a tight limit a job starts its ranks one at a time, and a node takes 8 one-rank jobs fewer.
