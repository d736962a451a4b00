# The reservation of an unread table refused a put

A tester found it. A put succeeded with a store of 8 MiB, and failed with 10.

**Cause.** Only a fence released earlier reservations, and its puts precede it.

**Fix.** A put that needs the space releases the reservations of decided streams, unless a local library cannot bypass the store.

**Test.** The reproducer `reserved_table_refuses_put`, and `PutTakesTheSpaceOfAnUnreadTableIfGetsCanBypassTheStore`.

**Cost.** Later gets of those tables may bypass the store.
