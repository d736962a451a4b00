/* Every rank puts one value and enters a fence. Rank 0 enters with banyan_ifence and, while it
   waits, puts LATE_KIB KiB for a later fence. After the success it gets every rank's value. Usage:
   fence_reservation VALUE_KIB LATE_KIB */
#include <banyan.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile unsigned owner;

static void report_timeout(int signal_number) {
  (void)signal_number;
  dprintf(1, "BUG: banyan_get(rank %u) has not returned 30 s after the successful fence\n", owner);
  _exit(1);
}

int main(int argc, char** argv) {
  static char buffer[16 << 20];
  banyan_job_info_t info;
  banyan_request_t request;
  if (argc != 3 || banyan_init() || banyan_get_job_info(&info)) return 2;
  memset(buffer, info.rank, atoi(argv[1]) << 10);
  banyan_put("step1", buffer, atoi(argv[1]) << 10);
  if (info.rank == 1) sleep(2); /* the last rank to enter */
  if (banyan_ifence(NULL, &request)) return 2;
  if (info.rank == 0 && atoi(argv[2]) > 0) banyan_put("step2", buffer, atoi(argv[2]) << 10);
  banyan_status_t status = banyan_wait(request, BANYAN_NO_TIMEOUT);
  if (info.rank == 0) {
    dprintf(1, "fence status: %d\n", status);
    signal(SIGALRM, report_timeout);
    alarm(30);
    for (owner = 0; status == BANYAN_OK && owner < info.rank_count; ++owner) {
      const void* value;
      size_t size;
      const banyan_status_t get_status = banyan_get(owner, "step1", &value, &size);
      if (get_status) dprintf(1, "BUG: banyan_get(rank %u) returned %d\n", owner, get_status);
    }
    dprintf(1, "completed\n");
  }
  return banyan_finalize();
}
