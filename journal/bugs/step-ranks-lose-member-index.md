# A step's ranks were told that they are member 0

A tester found it. Every member of `--members 3 --reserve 2` computed member 0, with status 0.

**Cause.** A step's launcher gave its job its own index, 0, and the root removed `BANYAN_RETRY_COUNT`.

**Fix.** The reservation file has the member's spec. A step without `--members` or `--retries` takes the index and the count from
its member.

**Test.** The reproducer `step_ranks_lose_member_index`.

**Cost.** None.
