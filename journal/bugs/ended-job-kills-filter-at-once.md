# A signal for a rank killed its filter

**Found by** the independent tester of output and exit statuses: 0 of 1,000 lines in `log.gz` after another rank had failed.

**Cause.** Signals went to the rank's whole process group.

**Fix.** Signals other than SIGSTOP and SIGCONT skip filters: processes that read an ancestor's stdout or stderr, and orphans that count as filters. A
group without filters still gets one atomic signal. Filters get 1 s after the SIGKILL, because a rank that ignores SIGTERM ends their input only then;
a job's removal and the watchdog do not wait.

**Not exempt.** The commands of a pipeline: `zcat input | model` needs the signal and looks like `model | gzip`. Slurm's own SIGTERM also reaches
every process.

**Test.** The reproducer; `test_filter_of_an_ended_job_finishes`; `test_program_that_reads_a_pipeline_gets_signals` guards the limit below. **Cost:**
a signal reads `/proc` for each rank; a stuck filter delays a killed job by 1 s.
