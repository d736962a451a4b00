# Get not rerouted after earlier pause

Found by the independent tester of fences. Tests: `fence/get_not_rerouted_after_earlier_pause.sh`, `StreamTest.*DoesNotDelayTheSuspicionOfASilentPeer`.

A get waited for a whole pause: each suspect that answered doubled the timeout. Estimates, including the initial one from the
fence's duration, now raise it to 0.2 s at most. A node's own pause also counted as the latency of its pending requests, which is now
measured in runs of the timer.

**Cost.** A slow peer is suspected sooner, so more requests can be repeated. Not measured.
