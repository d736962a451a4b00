# A PMIx event could arrive twice

A developer found it: `test_event_reaches_nodes_whose_clients_start_later` failed in 2 of 96 runs under load, with OpenPMIx 4.2.2 and 5.0.

**Cause.** The server of OpenPMIx does not record which client has which event. It sends its cached events when a client connects, and again in a task
that follows each registration (`_check_cached_events`). An event between the registration and that task is sent directly and from the cache. A second
handler with one more code repeats all cached events, without any race.

**First attempt.** The tests were changed to order registrations and events, and the bug stayed open.

**Fix.** `banyan-pmix` takes a client's event before the library does, and delivers it itself (`EventDelivery`), with a record of what each client has
received. It keeps the library's rules for ranges, targets, affected processes and caching. The library sends no later event to a default handler,
and neither do we: that of Open MPI would abort.

**Tests.** The reproducer `pmix_event_repeated`, which stops the server to force the race. `pmix_events_follow_directives` has the rules, and passes with
the library's delivery too. Both use clients of releases 3.2, 4.2.2 and 5.0.8.

**Cost.** A client's second handler for a code gets no event that the first has received.
