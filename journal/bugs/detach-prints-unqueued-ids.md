# `--detach` printed ids that were never queued

- **Found** from a tester's lead. A full queue refused an ensemble, and all 16,384 ids were printed. After SIGTERM, 4,096 ids were printed and 2,048 queued.
- **Cause.** The loop over the batches went on after a refusal. A signal ended the process between a batch's printing and its submission.
- **Fix.** The loop ends at a refusal. A termination signal stops the printing at a line's end, and is deferred until the printed jobs are committed.
- **Tests.** The reproducers `queue/refused_detach_prints_ids` and `queue/interrupted_detach_prints_unknown_ids`.
- **Cost.** While the tree does not answer, it takes a second signal to end the command at once.
