# A second, unreachable address hid crashes

The independent tester of request histories found it: crashes took 4.6 s, and `stop` kept a dead tree's file.

**Cause.** A refusal counted only at an address that had worked before, or at all addresses.

**Fix.** If all addresses have failed, a refusal on a local subnet on which other hosts have been reached counts. The first attempt took any local subnet; the independent tester of this fix showed that a second network with a rejecting firewall then made an outage fatal (`rejecting_second_network_makes_outage_fatal`). It does not end the other attempts, because a firewall may reject one network of a healthy host. So an address that drops packets silently still delays the verdict until its connect stalls.

**Test.** The reproducer.

**Cost.** None.
