# A rank that only polled got no message of a sender with a full window

**Found by** the developer of [an earlier fix](frequent-messages-starve-offer.md). Two computing receivers held a sender's window, and its message to a
third rank waited for them. So it did if that rank waited on its event descriptor.

**Cause.** Only a blocked receive lets a sender use its overdraft. A rank that polls may go on to compute, and an unread fragment would hold that overdraft.

**Failed attempt.** The daemon accepted an offer on the rank's behalf while it could push a fragment at once: after a poll, and periodically for a rank with an event
descriptor. It revoked the acceptance when the push window filled. An independent tester showed that the revocation can arrive after the sender has written its
fragments. Computing ranks then held the overdraft, and a third rank's blocked receive did not get its message. The tester also had a lead: with an event descriptor and an idle
sender whose window was full, a receive from any rank with a timeout of 0 blocked for 1 s repeatedly.

That broke the promise for blocked receives, which are also this bug's workaround, so the attempt was undone.

**Fix.** Since [no overdraft fragment waits for a rank](timed-out-receive-blocks-third-rank.md), a late revocation is harmless. The inbox admits one offering source each 0.1 s, up to eight at once,
while the rank reads and delivery is not paused. A paused rank's poll of such a source admits it for one or two fragments.

**Test.** `polls_starve_sender`, `event_descriptor_holds_overdraft` and `message_overdraft_test`.

**Changed test.** In the mode `finalize_after` of `full_window_hides_finalized_rank`, the pending send is now delivered. So another rank first fills the destination's push window, which keeps it pending.

**Cost.** Two records per admission.
