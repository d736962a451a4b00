# Overload delays the replacement of a root

**Found by** a review of the fault model, which stated it as a limit without a test. With the root and 8 of 20 nodes lost, the election took 2.6 s
instead of 0.8 s while the other daemons waited 60 ms at a time for a CPU.

**Cause.** A node whose timer is late defers its candidate, which prevents [the candidate storm](pause-starts-candidate-storm.md).

**Open.** No fix was tried. Without the delay, overload ended whole trees.

**Test.** The reproducer `history/overload_delays_election`.
