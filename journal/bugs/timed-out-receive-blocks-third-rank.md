# A timed-out or stopped receiver blocked another rank's receive

A tester found it with a sender whose window computing ranks held.

**Cause.** An overdraft fragment without credit waited for its destination to read, and so held the overdraft that all destinations of the sender share.

**Fix.** No such fragment waits for a rank. The sender's node announces it, and the inbox pulls it even beyond the push window. The inbox then revokes its Await until the rank has read, which bounds the excess to one or two small fragments per awaited source. Permits bound it also for a source that ignores the revocation. Sending the fragment without asking was rejected, because such a source could then overflow another rank's session.

**Test.** The reproducer `timed_out_receive_blocks_third_rank`, and `message_overdraft_test`.

**Cost.** A new record kind. An overdraft fragment without credit takes two more records.
