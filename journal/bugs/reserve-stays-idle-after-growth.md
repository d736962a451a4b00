# The reserve stayed idle after the tree had grown

- **Found** by a tester. A retry was refused beside an idle reserve node.
- **Cause.** The regular size never grew, so the reserve was kept until the deaths outnumbered the added hosts.
- **Fix.** Joins first refill the reserve and then raise the regular size. The size is a record, so a successor does not derive it from nodes that
  have died since.
- **Test.** The reproducer `scheduler/reserve_stays_idle_after_growth`.
- **Cost.** One record.
