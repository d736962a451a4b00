/* Rank 1 touches MEMORY_MIB MiB and enters a fence. Rank 0 sends it SIGKILL, waits 100 ms and only
   then enters. Usage: fence_killed_participant MEMORY_MIB */
#include <banyan.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static double get_time_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

int main(int argc, char** argv) {
  banyan_job_info_t info;
  if (argc != 2 || banyan_init() || banyan_get_job_info(&info)) return 2;
  if (info.rank == 1) {
    const size_t size = (size_t)atoi(argv[1]) << 20;
    char* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return 2;
    madvise(memory, size, MADV_NOHUGEPAGE);
    memset(memory, 1, size);
  }
  pid_t pid = getpid();
  if (banyan_broadcast(NULL, 1, &pid, sizeof pid, NULL)) return 2;
  if (info.rank == 1) return banyan_fence(NULL, NULL);

  sleep(1); /* rank 1 is now blocked in the fence */
  if (kill(pid, SIGKILL)) return 2;
  const double kill_time_ms = get_time_ms();
  usleep(100000);
  const double entry_delay_ms = get_time_ms() - kill_time_ms;
  const int status = banyan_fence(NULL, NULL);
  banyan_wait_for_failure(0, 20000);
  printf(
      "%sthe last rank entered %.0f ms after SIGKILL; fence status %d; death reported after %.0f "
      "ms\n",
      status == BANYAN_OK ? "BUG: " : "", entry_delay_ms, status, get_time_ms() - kill_time_ms);
  return banyan_finalize();
}
