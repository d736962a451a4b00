# `banyan kill` discarded a slow reader's output, silently

**Found by** the review of the project's records (item 8b), by reading; the new test then showed it.

**Cause.** The root discards a killed job's output if it gets no receipt for two heartbeats, but receipts came only after the launcher had taken over
1 MiB.

**Fix.** The launcher reports any progress of its readers, as for its own stall timeout. A discard gives a warning.

**Test.** `test_kill_discards_only_the_output_of_a_stalled_reader`. **Cost:** `banyan kill` waits for a slow reader.
