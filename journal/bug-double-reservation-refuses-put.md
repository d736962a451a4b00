# A double reservation refuses a put (open)

Found by the independent tester of the fence fixes. Expected failure: `fence/double_reservation_refuses_put.sh`.

If there is room, streams over different sets each reserve the same blocks. Only a later fence releases the duplicate, so a put that would fit
is refused, and its fence reports that. Not attempted: the fix is one reservation per owner, which needs each owner's size in the transfer request.
