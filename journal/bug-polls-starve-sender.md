# A rank that only polled got no message of a sender with a full window

**Found by** the developer of [an earlier fix](bug-frequent-messages-starve-offer.md). Two computing receivers held a sender's window, and its message to a
third rank waited for them. So it did if that rank waited on its event descriptor.

**Cause.** Only a blocked receive let a sender use its overdraft. A rank that polls may go on to compute, and an unread fragment would hold that overdraft.

**Fix.** The daemon knows whether it can push a fragment at once. While it can, it accepts an offer on the rank's behalf: after a poll, at most every 0.1 s, and
periodically for a rank with an event descriptor. It revokes that when the push window fills. While delivery is paused, a poll accepts one fragment of its source, which is pulled.

**Test.** The reproducer `polls_starve_sender`. Its last mode checks that a rank which polls once and then computes does not hold the overdraft.

**Cost.** A new request in the unreleased rank protocol, once per 0.1 s of polling, and a clock read per poll. As after a receive's timeout, a fragment that is in flight at
the revocation holds the overdraft if other senders use up the receiver's grant window within that round trip.
