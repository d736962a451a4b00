# A silent node's values reached a replaced backup late

- **Found** by a tester. A daemon froze, the backup was killed, and 2.5 s later the other 15 holders of that node's value.
- **Cause.** Only a value's first live holder uploaded it, and another took that role only after a declared death.
- **Fix.** After a lost link every holder offers all of its copies. The backup grants a contribution to one link at a time, and to another after 0.5 s without a slice. The succession of primaries is gone.
  A holder whose own group has put nothing would not notice the backup's death, so it offers its copies at the fence's success.
- **Rejected.** A holder that uploads after a timeout: the time of a repair grows with the table, and a wrong guess sends it 16 times.
- **Test.** The reproducer `silent_owner_delays_backup_repair`, `OtherHoldersUploadForSilentOwnersWithoutDuplicates` and `AnotherHolderTakesOverAStalledUpload`.
- **Cost.** A repair has 16 offers and receipts per contribution instead of one.
