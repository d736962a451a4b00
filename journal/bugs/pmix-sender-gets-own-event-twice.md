# A sender that registered its handler later got its own PMIx event twice

**Found by** the independent tester of the new event delivery. The library's delivery had the same fault.

**Cause.** Before release 4.2.3, `pmix_notify_server_of_event` caches each event in the sender, for its next matching handler. The server sent its copy too.

**Fix.** `EventDelivery` omits its copy at the one registration that takes the sender's. A default handler also takes that copy, and the library
evicts it after 120 s; the server's copy is sent in both cases.

**Test.** The reproducer `pmix_sender_gets_own_event_twice`.

**Cost.** The server assumes the defaults of the client's cache. With a lower `pmix_event_eviction_time` or `pmix_max_events`, such a sender can
miss its own event.
With release 3.2, a sender that registers a default handler and then one for the code still sees three calls in all, as before.
That release also runs the default handler after one that has returned `PMIX_EVENT_ACTION_COMPLETE`: two calls per event were measured for
the sender's own delivery, which involves no server, also under `mpirun`. Omitting the server's copy would leave the second handler without the
event. `pmix3_default_handler_repeats_event` is the expected failure.
