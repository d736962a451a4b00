# A launch with 1 MB of arguments times out at 20% loss

An independent tester listed it as a lead, and a developer reproduced it. With four hosts and that loss on every path, both launches
with the default 30 s failed with 125; one returned only after 47 s. At 10% both succeeded, in 5 and 10 s. Without arguments, 20% took up to 7 s.

**Cause.** Presumably TCP's throughput at that loss. It was not traced, nor was the late return.

**Open.** No fix was attempted.

**Test.** `lossy_network_times_out_large_launch`, with a timeout of 25 s.
