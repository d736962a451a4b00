# A death released a drained reserve node

- **Found** by a tester. The retry waited for ever beside a healthy reserve node, and `status` had not shown the drain.
- **Cause.** The reserve was the highest live nodes, whatever their drains.
- **Fix.** Of the highest K live nodes, the drained ones stay in the reserve longest. `status` lists their drains.
- **Test.** The reproducer `scheduler/death_releases_drained_spare`.
- **Cost.** None.
