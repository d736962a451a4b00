# With a wrong MTU, large heartbeats are lost and healthy nodes die

The independent tester of the core found it. The root's port dropped packets over 1,400 bytes, every second of 200 daemons paused for 2 s, and the job ended.

**Cause.** Scattered late or dead nodes make a heartbeat larger than one segment. Links used small segments only after a write stall, which the membership service does not detect, so every redial lost the same frame.

**Fix.** A service that detects no write stalls always uses segments of 1,220 bytes, except on loopback. That was already so for the launch.

**Test.** `mtu_blackhole_drops_heartbeats`. **Cost.** A heartbeat over about 1,200 bytes takes more packets.
