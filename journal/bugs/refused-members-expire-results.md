# Refused members expired earlier results

- **Found** by the independent tester of the operator's commands. After an ensemble of 50 refused members, `wait` gave 125 for a successful job.
- **Cause.** The submission re-entered the history after each member and was counted with all members so far: K(K+1)/2 results.
- **Fix.** It counts each job once.
- **Test.** The reproducer `operator/refused_members_expire_results`.
- **Cost.** None.
