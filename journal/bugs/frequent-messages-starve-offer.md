# Frequent messages kept a receive from taking an offer

The independent tester of the message fixes found it: a held byte arrived after 14 s and 699 later messages. Release 0.2.0 does the same.

**Cause.** A receive awaited its source only after it alone had blocked for 0.1 s. A loop of receives with shorter timeouts had the same fault, also with a named source.

**Fix.** The blocked times of a source's receives add up (`AwaitDelay`). The byte arrives after 0.1 s.

The delay does not count from the offer, and an await still ends with its receive. Otherwise a receiver that goes on to compute could hold the
sender's only overdraft, and with it a third rank's blocked receive. So a rank that only polls, or always finds a message queued, takes no offer:
`polls_starve_sender`, an expected failure.

**Tests.** The reproducers `frequent_messages_starve_offer` and `short_timeouts_starve_sender`.

**Cost.** Two clock reads per receive that blocks, and two requests per 0.1 s that receives from any rank block.
