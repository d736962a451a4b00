# Long program paths hung `status`

- **Found** by the independent tester of the operator's tools. With 6,000 queued paths of 3,000 characters, `status --tree` hung and `status` listed nothing.
- **Cause.** The answer exceeded the frame limit, which closes the link.
- **Fix.** The jobs beyond half of that limit have their own frames.
- **Remains.** `status` without `--tree` treats a root that closes its socket as one that has exited.
- **Test.** The reproducer `queue/long_program_path_hangs_status`.

**Cost.** A large answer has several frames.
