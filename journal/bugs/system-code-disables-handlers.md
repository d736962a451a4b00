# A system event code disabled later PMIx handlers

**Found by** the independent tester of the clients and connectors: after a refused registration for deaths and `PMIX_EVENT_NODE_DOWN`,
one for deaths alone succeeded, but its handler never ran.

**Cause.** The server library refuses system codes unless its host has `register_events`, and `EventDelivery` recorded no code of such a request.
The client keeps them as active (`_add_hdlr` in OpenPMIx's `pmix_event_registration.c`), so it sends no second request.

**Fix.** Such registrations succeed, as under Open MPI 5's mpirun. Banyan raises no system event.

**Test.** The reproducer `system_code_disables_handlers`, with OpenPMIx 3.2, 4.2 and 5.0.
