# A silent node's values reach a replaced backup late

- **Found** by a tester. A daemon froze, the backup was killed, and 2.5 s later the other 15 holders of that node's value.
- **Cause.** Only a value's primary holder uploads it, and another takes that role only after a declared death.
- **Fix.** None yet. Another holder could upload when the backup still lacks the value after the usual time of a repair.
- **Test.** The expected failure `backup/silent_owner_delays_backup_repair`.
- **Cost.** None.
