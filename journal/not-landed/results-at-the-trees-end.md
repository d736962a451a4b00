# Results at a tree's end

The patch fixes `allocation_end_counts_as_success` and `stop_fails_job_that_has_succeeded`, and has their journal entries. With it, both reproducers, the tests of the resume and
400 seeds each of `admission-resume` and `admission-disk-faults` passed. It waited for other changes of the same files.
