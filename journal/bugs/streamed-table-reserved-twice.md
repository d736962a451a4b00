# Streamed table reserved twice

Found by an independent tester. Test: `tests/reproducers/store/streamed_table_reserved_twice.sh`.

A table that fits was refused, because two streams reserved the same blocks. A fence that lacks space now first pulls
the tables of unfinished streams, and takes that much longer.

The first version made a node pull its own pending copies from itself, which would have crashed the daemon. `store_limit_schedule_test` found that.

**Cost.** That wait. Not measured.
