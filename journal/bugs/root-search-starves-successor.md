# Hundreds of launchers that look for a new root starve it

The independent tester of the operator's tools found it: after a root crash, 384 of 400 queued launchers on the tree's four CPUs failed after 30 s.

**Cause.** A search opened up to 32 connections every 0.1 s whether its peers were unreachable or only slow, so slow answers caused more load.

**Fix.** While a peer's kernel has answered the newest connect, the interval doubles up to 1.6 s. During an outage it stays at 0.1 s, so that a short gap is not missed.
Frozen daemons answer connects too, so consecutive queries now go to distant nodes.

**Test.** `root_search_starves_successor`: all 400 jobs ran within 7 s on a loaded machine.

**Cost.** A search that meets several frozen daemons takes longer.
