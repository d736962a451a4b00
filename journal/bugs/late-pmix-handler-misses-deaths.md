# A late PMIx handler learned of only 512 deaths

A tester reported it as a lead, and a developer reproduced it: a handler that was registered after 640 deaths ran 512 times.

**Cause.** Deaths were events in the cache of OpenPMIx, which keeps 512, each for 120 s.

**Fix.** `banyan-pmix` [delivers events itself](pmix-event-repeated.md), and keeps the dead ranks as a set beside the cache.

**Test.** The reproducer `late_pmix_handler_misses_deaths`.

**Cost.** One set of ranks per client that has such a handler.
