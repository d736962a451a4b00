# Stream refuses table whose copies fit

Found by an independent tester. Test: `tests/reproducers/store/stream_refuses_table_whose_copies_fit.sh`.

An earlier table's reservation left no space for a fence's copies. With `stream`, a fence that lacks space now releases those reservations.

**Cost.** The earlier table can stay incomplete.
