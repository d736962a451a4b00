# `echo > /dev/stderr` erased a rank's file

**Found by** the independent tester of output and exit statuses: 2 of 1,002 lines were left, with status 0.

**Cause.** The rank held the regular file, so the shell opened it again with `O_TRUNC`.

**Fix.** The rank gets a pipe, and the daemon writes the file, as it did for `--unbuffered`. It applies the job's file size limit. After a write error
it closes the pipe, so an endless writer ends; that also holds for a detached job's shared log now. Devices and FIFOs are still passed to the rank.
gfortran does not buffer a pipe, so its variable is gone.

**Rejected.** The append-only attribute needs root. A read-only mode, or a socket, makes the redirection fail.

**Test.** The reproducer; `test_rank_file_at_the_jobs_size_limit_ends_the_job`; `test_write_error_ends_a_detached_job`. **Cost:** one more copy of the
output, and two more descriptors per rank with separate `--error` files. A daemon's crash loses what is in the pipes, as for other output.
