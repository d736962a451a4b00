# A stop spares a job that has already succeeded

The patch fixes `stop_fails_job_that_has_succeeded`, and has its journal entry. With it, that reproducer, `tests/system/resident` and 400 seeds each of `admission`,
`admission-resume` and `admission-disk-faults` passed. It waited for another change of `job_runner.cpp`.
