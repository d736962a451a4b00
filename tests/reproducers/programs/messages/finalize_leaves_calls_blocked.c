#include "../client_common.h"

/* A thread of rank 0 is blocked in a 16 MiB banyan_send to rank 1, which computes for 12 s. The
   main thread calls banyan_finalize at 1 s. */
static double return_time_s;
static banyan_status_t status;

static void* block_in_call(void* argument) {
  status = is_control() ? banyan_wait_for_failure(0, -1)
                        : banyan_send(1, 0, calloc(16, MIB), 16 * MIB, NULL);
  return_time_s = get_time_s();
  return argument;
}

int main(void) {
  const banyan_job_info_t job = initialize_rank();
  const double start_s = get_time_s();
  pthread_t thread;
  if (job.rank == 0) pthread_create(&thread, NULL, block_in_call, NULL);
  sleep(job.rank == 0 ? 1 : 12);
  banyan_finalize();
  if (job.rank > 0) return 0;
  pthread_join(thread, NULL);
  printf("%s the blocked call returned at %.1f s: %s\n",
         status == BANYAN_ERR_DISCONNECTED ? "PASS" : "FAULT", return_time_s - start_s,
         banyan_strerror(status));
}
