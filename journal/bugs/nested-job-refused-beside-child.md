# A nested job was refused beside a child that would have ended

- **Found** by a tester. It got 125 at once, although the child's slots returned after 3 s.
- **Cause.** The slots that an owner had borrowed counted as blocked along with the owner.
- **Fix.** A deadlock is declared only if no waiting job fits after the return of the slots of owners that have a spawned job which waits for no
  nested one.
- **Attempts.** Never refusing beside a child would turn the provable deadlocks into hangs.
- **Test.** The reproducer `scheduler/nested_job_refused_beside_child`.
- **Cost.** If that spawned job itself waits for its parent through MPI, which banyan cannot see, the nested job waits instead of being refused.
