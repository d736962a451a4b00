# Refused fence fills store

Found by an independent tester. Test: `tests/reproducers/store/refused_fence_fills_store.sh`.

Copies and pushes preceded the check of the limit, so a refused fence filled the stores. Both now need the estimated table to fit.

**Cost.** Not measured.
