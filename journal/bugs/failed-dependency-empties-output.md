# A run that never started emptied its `--output` file

**Found by** two testers: with a failed dependency, and with more ranks than GPUs (`refused_gpu_job_empties_output`).

**Cause.** The launcher truncated at the submission, after it had guessed from the slots whether the root would refuse the job. Any later end in the
queue, such as a `kill` or the time limit, had the same effect.

**Fix.** The root asks for the truncation when every node has prepared the job, and starts the ranks after the answer. The guess and the held submission are
gone. The relay truncates, because a stopped launcher would let the launch time out, and it uses a thread, because its heartbeats must go on.
Truncating at `Prepared` without an answer was rejected: a rank could read the old content, or lose what it appends.

**Test.** Both reproducers, and `test_queued_job_truncates_its_file_only_at_its_start`. **Cost:** one round trip between root and relay for each
job with such a file, in place of one per submission. A truncation now counts towards the launch timeout.
