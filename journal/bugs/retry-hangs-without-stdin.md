# A retry hung without stdin

- **Found** by the independent tester of resident trees. After an outage, a job that had read 6 MB was retried and got no input.
- **Cause.** The launcher discarded its copy on an `InputConsumed` that preceded the commit of `has_long_input`.
- **Fix.** From that flag on, every `InputConsumed` follows the commit. So do the queue's warnings.
- **Test.** The reproducer `tree/retry_hangs_without_stdin`.
- **Cost.** Beyond 4 MiB, the stdin of a job with retries waits for pending commits.
