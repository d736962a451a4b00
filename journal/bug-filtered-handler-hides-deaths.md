# A filtered PMIx handler hid deaths from an unfiltered one

**Found by** the independent tester of the clients and connectors: after a death handler with `PMIX_EVENT_AFFECTED_PROC`,
one without it got no other rank's death.

**Cause.** `EventDelivery` applied the filters of the handlers that it knew. `_add_hdlr` in OpenPMIx's client reports no further handler of a
code unless it has directives.

**Fix.** A client gets every event of a registered code, and applies the filters itself. An event that no known handler matches is marked
`PMIX_EVENT_NON_DEFAULT`. It is sent again for a later matching handler, unless the client replays it from its cache, as before release 4.2.3.

**Test.** The reproducer `filtered_handler_hides_deaths`, with OpenPMIx 3.2, 4.2 and 5.0.

**Cost.** Before 4.2.3, a replayed event names the client itself as its source; its affected process is right. From 4.2.3 on, an unfiltered
handler can get an event again when a third handler's filter matches it.

**Open.** From 4.2.3 on, the unfiltered handler misses a death that precedes its registration: `late_unfiltered_handler_misses_death`. The client
has dropped the event and sends nothing, so the server cannot tell when to repeat it. Periodic repetition would duplicate events.
