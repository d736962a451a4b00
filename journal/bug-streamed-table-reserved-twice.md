# Streamed table reserved twice

Found by an independent tester. Test: `tests/reproducers/fence/streamed_table_reserved_twice.sh`.

A table that fits was refused, because two streams reserved the same blocks. A fence that lacks space now first pulls
the tables of unfinished streams, and takes that much longer.
