# The limit error alternates between groups

Found by the independent tester of fences. Tests: `fence/limit_error_alternates_between_groups.sh`, `FenceTest.ReportOfALostPutDropsNoPutThatFits`.

After one refused put, two groups on the same nodes failed for ever: a fence that only reported a lost put dropped the other group's puts too.
Such a fence now runs its transfer, fails at the decision, and abandons its blocks only if they exceed a limit themselves.
Skipping the transfer would let an oversized table fail a second fence. Cost: that one transfer.
