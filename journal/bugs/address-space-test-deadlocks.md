# The test of small address spaces hung at 60 MiB

- **Found** by a developer: `test_small_address_space_fails_with_a_message[60]` timed out, and its command hung in 19 of 132 runs.
- **Cause.** The test was wrong. With 9 ranks, its program received from a rank that sent to another, so it hung whenever no
  allocation failed, also without a limit.
- **Fix.** The program receives from the rank that sends to it; even rank counts are unaffected. At 60 MiB the job then succeeded in
  28 of 156 runs, so that case accepts a success in which all ranks have verified their message. The limits and the timeout are unchanged.
- **Cost.** None.
