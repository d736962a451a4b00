# A job description over 17 MiB ended the root

- **Found** as a lead by an independent tester. The launcher said "the root daemon terminated unexpectedly".
- **Cause.** Nothing checked the size before the root refused the frame.
- **Fix.** From 64 KiB below the frame limit it is a usage error. The test also runs a job about 100 KB below that, cold and on a resident tree.
- **Test.** `options/oversized_job_kills_root.sh`.
- **Cost.** The launcher encodes each job once more.
