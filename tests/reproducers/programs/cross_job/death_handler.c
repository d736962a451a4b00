/* Usage: death_handler DEATH_COUNT. Rank 0 handles that many deaths, and prints the growth of its
 * peak memory. */
#include <pmix.h>
#include <stdio.h>
#include <unistd.h>

static volatile int death_count;

static void handle_death(size_t id, pmix_status_t code, const pmix_proc_t* source,
                         pmix_info_t* info, size_t info_count, pmix_info_t* results,
                         size_t result_count, pmix_event_notification_cbfunc_fn_t complete,
                         void* argument) {
  ++death_count;
  complete(PMIX_SUCCESS, NULL, 0, NULL, NULL, argument);
}

static long read_peak_size_kib(void) {
  char line[256];
  long size_kib = 0;
  FILE* file = fopen("/proc/self/status", "r");
  while (fgets(line, sizeof line, file) != NULL) sscanf(line, "VmHWM: %ld", &size_kib);
  fclose(file);
  return size_kib;
}

int main(int argc, char** argv) {
  pmix_proc_t self;
  pmix_status_t code = PMIX_ERR_PROC_TERM_WO_SYNC;
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 9;
  if (self.rank == 0 &&
      PMIx_Register_event_handler(&code, 1, NULL, 0, handle_death, NULL, NULL) < 0)
    return 9;
  if (PMIx_Fence(NULL, 0, NULL, 0) != PMIX_SUCCESS) return 9;
  if (self.rank == 1) fprintf(fopen("daemon_pid", "w"), "%d\n", getppid()), fflush(NULL);
  if (self.rank != 0) pause();
  const long initial_size_kib = read_peak_size_kib();
  fclose(fopen("is_ready", "w"));
  while (death_count < atoi(argv[1])) usleep(10000);
  printf("growth_kib %ld\n", read_peak_size_kib() - initial_size_kib);
  return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
