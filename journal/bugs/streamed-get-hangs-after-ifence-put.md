# Streamed get hangs after ifence put

Found by an independent tester. Test: `tests/reproducers/fence/streamed_get_hangs_after_ifence_put.sh`.

A get hung: later puts were subtracted from the table's reservation. A node now reserves an upper bound, or else receives
the whole table before it votes. A full store after the success makes waiting gets fetch single records.

**Cost.** A fence without room for the upper bound takes as long as a collected one. Not measured.
