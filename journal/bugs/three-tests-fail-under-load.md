# Three tests failed on a loaded machine

CI found each once. A developer repeated them on four CPUs beside busy loops. All three faults were in the tests.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `test_program_that_reads_a_pipeline_gets_signals` | Its command hung in 4 of 454 runs. The model had caught the signal, and only the pipeline's `sleep` remained. | A forked shell has its parent's handler until it first runs, and then discards the signal. | The model reads a line from that process first: 0 of 413. |
| `test_rotation_keeps_the_events_of_unfinished_jobs` | `FileNotFoundError` in 1 of 2 runs under TSan. | It read the log's size between the rename and the creation of the next file. | It waits for that file. |
| `test_full_queue_refuses_a_job_until_it_has_room` | The harness's 30 s expired in 2 of 2 runs under TSan. | Submitting 16,382 detached members takes 1.8 s, but 18 s under TSan on idle CPUs, and each poll of `status` 1.7 s. The root's profile has no dominant function. | It waits for the launcher's message instead of polling. |

**Cost.** With longer timeouts the last test passed under TSan, but in 100 to 140 s, so that build now skips it. Under ASan it takes 40 to 55 s with
load, and its two bulk steps get 120 s. The release build keeps 30 s. No assertion has changed.

An independent tester found the first two as strict as before, and the third looser under the sanitizers. Its two waits for the submission now share one deadline.

**Restored.** The second and third tests have their first text again. One run of the third's steps on four CPUs:

| Step | 0.2.0 | 0.3.0 | 0.2.0, TSan | 0.3.0, TSan and `perf` |
|---|---|---|---|---|
| Submit 16,382 members | 1.5 s | 1.8 s | 11.2 s | 15.3 s |
| `status` | 0.2 s | 0.1 s | 2.6 s | 1.7 s |
| Remove them | 0.6 s | 0.2 s | 6.0 s | 1.7 s |

The sum has not grown, but its largest step has. A submission now logs an event per member and commits once per 128 members, both for
correctness. With sanitizers the test therefore runs on its build's own cores.
