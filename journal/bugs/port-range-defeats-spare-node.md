# With one port per host, a frozen parent failed the hosts that it had started

A tester found it. The root started those hosts again after 1 to 4 s, while their old daemons kept the port for 10 s.

**Cause.** A port that the same launch held counted as a bad host.

**Fix.** The ticket says whether an earlier daemon may exist, and the new one then retries its bind for 11 s. Retrying always was
rejected, because a real conflict would be reported only after that time. The root cannot reach the orphans to dismiss them if the
parent froze before it reported their addresses.

**Test.** The reproducer `port_range_defeats_spare_node`.

**Cost.** Such a launch takes about 11 s; a second port per host avoids the wait. `Ticket` has a new field.
