# A PMIx event can arrive twice

`test_event_reaches_nodes_whose_clients_start_later` failed in 2 of 96 runs under load, with OpenPMIx 4.2.2 and 5.0.

**Cause.** It is in OpenPMIx. Its server records a handler's registration, and looks through its cached events in a later task (`_check_cached_events` in
`pmix_server_ops.c`). An event in between is sent directly and from the cache. One duplicate was on the sender's own node, where banyan takes no part.

**Open** for programs that register a handler while its event is under way. The test now orders the registrations and the event with fences, and its late
ranks start 0.5 s after the event instead of 0.5 s after the launch. Its assertion is unchanged. `test_survivors_get_an_event_and_failed_fences` had the same race, and now registers before the death.
