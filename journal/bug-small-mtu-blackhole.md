# A path that drops packets of 1,260 bytes hides a death

An independent tester listed it as a lead, and a developer reproduced it. One node's port silently dropped packets of over 1,100 bytes.
A launch timed out. In a running job, two of three survivors had not learned of another node's crash after 50 s.

**Cause.** By reading: the [fallback](bug-mtu-blackhole-hangs-job.md) has one segment size. Heartbeats are smaller, so the node is neither bypassed nor declared dead.

**Open.** No fix was attempted.

**Test.** `small_mtu_blackhole_hides_death` and `small_mtu_blackhole_fails_launch`. Both pass if packets of 1,260 bytes arrive.
