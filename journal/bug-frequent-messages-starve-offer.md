# Open: frequent messages keep a receive from taking an offer

The independent tester of the message fixes found it: a held byte arrived after 14 s and 699 later messages. Release 0.2.0 does the same.

**Cause.** A receive from any rank takes an offer only after it has blocked for 0.1 s, and an offer's age counts for nothing.

**No attempt yet.** The delay could count from the offer instead.

**Test.** `frequent_messages_starve_offer`, expected to fail.
