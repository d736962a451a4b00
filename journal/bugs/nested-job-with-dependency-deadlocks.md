# A nested job with a dependency deadlocked the queue

- **Found** by a tester. A job that held all slots submitted a detached job, and an attached one that depended on it.
- **Cause.** A nested job that a dependency blocked did not count as blocking its parent.
- **Fix.** The admission treats a nested job's direct and indirect dependencies as its own work: they start first, and if none can and all runs wait,
  the newest nested job is refused. That also ends cycles through other jobs.
- **Test.** The reproducer `scheduler/nested_job_with_dependency_deadlocks`.
- **Cost.** One walk over the dependencies per blocked nested job and admission.
