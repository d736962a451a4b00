# A wrong MTU fails every launch of 40 hosts

The independent tester of the core found it: a port that dropped packets over 1,400 bytes lost its host and all that the host had spawned.

**Cause.** The node table is the first large frame, and a launch link, unlike the others, cannot be replaced after a stall.

**Fix.** Launch links have segments of 1,220 bytes from the start, except on loopback. **Test.** `mtu_blackhole_fails_launch`.

**Cost.** Control links that the mesh takes over from the launch keep that size: by calculation 20% more packets at an MTU of 1,500.
