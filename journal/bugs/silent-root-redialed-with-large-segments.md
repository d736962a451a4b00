# A launcher behind a wrong MTU could reconnect for ever

**Found by** a developer who [repeated the reproducers](../flaky-reproducers.md): in 1 of 29 runs of `mtu_blackhole_hangs_launcher`, a launcher had no output after 40 s.
In 72 passing runs its job took from 2 to 24 s.

**Cause.** A client chose small segments only after the end of a link. But it keeps a silent link open until the root has confirmed its requests on the next one.
That one had large segments too, and stalled if the repeated output came before the confirmation. So each reconnection was the same race.

**Fix.** A root's silence counts as a stall, so the first new link has small segments. The job then took 2 s in each of 80 runs.

**Rejected.** Closing the earlier links sooner: a root that reads the end of a local link before the new session ends the launcher's jobs.

**Test.** `SilentRootTest.ClientRedialsWithSmallSegmentsWhileItsLinkIsOpen`.

**Cost.** A remote client's link that is opened after a pause of the root always has small segments (throughput not measured).
