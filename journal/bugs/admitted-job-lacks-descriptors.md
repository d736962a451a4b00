# A job at the limit of open files was admitted, and then failed with EMFILE

- **Found** by a tester, with 120 ranks, `%t` files and a limit of 1,024, which is exactly 8 per rank plus 64.
- **Cause.** Each spawn thread holds 10 descriptors, and the daemon starts up to eight, by its CPUs. With three it used 1,013 descriptors, so a fourth left none for a spawn.
- **Fix.** A job that leaves no reserve of descriptors adds no thread. It spawns one rank at a time anyway.
- **Rejected.** A higher threshold, which would refuse jobs that the documents admit.
- **Test.** The reproducer `rank_files/admitted_job_lacks_descriptors`, which needs four CPUs.
- **Limit.** On a resident tree, the threads of an earlier, smaller job remain, so a job close to the threshold can still fail so. The reproducer `rank_files/earlier_job_keeps_spawn_descriptors` shows that.
