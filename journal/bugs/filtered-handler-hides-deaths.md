# A filtered PMIx handler hides deaths from an unfiltered one

**Found by** the independent tester of the clients and connectors: after a death handler with `PMIX_EVENT_AFFECTED_PROC`,
one without it got no other rank's death.

**Cause.** `EventDelivery` applies the filters of the handlers that it knows. `_add_hdlr` in OpenPMIx's client reports no further handler of a
code unless it has directives.

**Failed attempt.** Commit 543f32b9 sent a client every event of a registered code, and left the filters to it. An event that no known
handler matched was sent again for a later matching handler, unless the client would replay it from its cache, as before release 4.2.3.
An independent tester found three regressions, so that part of the commit was reverted:

- [A lost death](own-events-evict-death.md) and [a wrong source](replayed-death-has-wrong-source.md) before release 4.2.3.
- [A repeated death](third-handler-repeats-death.md) with OpenPMIx 5.

With OpenPMIx 5, the unfiltered handler also still missed a death that preceded its registration. The server gets the same registrations with and
without that handler, so they cannot tell it whether a client has handled or dropped an event.

**Open.** `filtered_handler_hides_deaths` and `late_unfiltered_handler_misses_death` are expected failures. The cases of the former
that hold without the attempt are in `filtered_death_reaches_later_handler`.
