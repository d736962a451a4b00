# A loss of nodes during the pull of a PMI table ended the job

A tester found it. Survivors that only shrank were ended with 125.

**Cause.** The pull reported the loss, and the next fence waited for the pull.

**Fix.** Only a waiting get reports a loss, and the fence waits only for contributions that have a live holder.

**Test.** The reproducer `loss_during_table_pull_ends_job`.

**Cost.** None.
