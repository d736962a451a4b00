# `wait` did not know a job whose id was printed

- **Found** by the independent tester of the operator's commands. A pipeline from `run --detach` into `wait` got 125.
- **Cause.** The ids are printed before the submission, so that no job runs whose id the caller lacks.
- **Fix.** `run` first opens the submission. While one is open, the root marks its answer, and `wait` and `kill` ask again, for up to 30 s. Ids are
  printed and submitted in batches that fit in a pipe.
- **Test.** The reproducer `operator/printed_job_id_is_unknown`.
- **Cost.** One more commit per `run --detach`. If stdout fails after the first 2,048 ids, those jobs run.
