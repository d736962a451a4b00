# A path that drops packets of 1,260 bytes hides a death

An independent tester listed it as a lead, and a developer reproduced it. One node's port silently dropped packets of over 1,100 bytes.
A launch timed out. In a running job, two of three survivors had not learned of another node's crash after 50 s.

**Cause.** By reading: the [fallback](mtu-blackhole-hangs-job.md) has one segment size. Heartbeats are smaller, so the node is neither bypassed nor declared dead.

**Fix.** The fallback assumed the smallest MTU of IPv6, which IPv4 does not guarantee. Its segments now have 536 bytes, for the 576 that every IPv4 host must accept.

**Cost.** Links of the launch, of heartbeats and after a stall need 2.3 times as many packets, by calculation. At 5% loss, a launch with 1 MB of arguments
took 5.2 to 7.5 s instead of 2.5 to 3.2 s (three runs each, setup included).

**Open.** A path that passes heartbeats but drops packets of 576 bytes still hides deaths: `mtu_below_576_hides_death`. Smaller segments would slow lossy launches further.

**Test.** `small_mtu_blackhole_hides_death` and `small_mtu_blackhole_fails_launch`.
