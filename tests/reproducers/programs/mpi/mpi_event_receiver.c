// Registers a PMIx handler after MPI_Init, and prints how many events it gets within 3 s. The code
// is that of the step notify:1 of pmix_event_steps.c.
#include <mpi.h>
#include <pmix.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static atomic_int event_count;

static void count_event(size_t handler_id, pmix_status_t code, const pmix_proc_t* source,
                        pmix_info_t* info, size_t info_count, pmix_info_t* results,
                        size_t result_count, pmix_event_notification_cbfunc_fn_t callback,
                        void* argument) {
  ++event_count;
  callback(PMIX_EVENT_ACTION_COMPLETE, NULL, 0, NULL, NULL, argument);
}

int main(void) {
  MPI_Init(NULL, NULL);
  pmix_status_t code = PMIX_EXTERNAL_ERR_BASE - 1;
  if (PMIx_Register_event_handler(&code, 1, NULL, 0, count_event, NULL, NULL) < 0) return 99;
  for (int count = 0; count < 300 && event_count == 0; ++count) usleep(10000);
  printf("events=%d\n", event_count);
  return MPI_Finalize();
}
