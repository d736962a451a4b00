/* usage: fence_loop [VALUE_BYTES [INTERVAL_MS]]
   Until the file "stop" exists, puts VALUE_BYTES and runs an allreduce over the survivors every
   INTERVAL_MS. Appends "TIME RANK KIND NUMBERS..." to the file "events", with CLOCK_MONOTONIC
   times. */
#include <banyan.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int event_descriptor;
static banyan_job_info_t info;

static void write_event(const char* kind, const banyan_rank_set_t* ranks) {
  char line[8192];
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  int size = sprintf(line, "%.4f %u %s", time.tv_sec + time.tv_nsec * 1e-9, info.rank, kind);
  for (size_t i = 0; ranks && i < ranks->range_count; i++)
    for (uint32_t j = 0; j < ranks->ranges[i].count; j++)
      size += sprintf(line + size, " %u", ranks->ranges[i].first + j);
  line[size++] = '\n';
  if (write(event_descriptor, line, size) != size) _exit(2);
}

static void* watch_deaths(void* unused) {
  banyan_rank_set_t dead_ranks;
  for (uint64_t epoch = 0; !banyan_wait_for_failure(epoch, BANYAN_NO_TIMEOUT) &&
                           !banyan_get_dead_ranks(&dead_ranks, &epoch);)
    write_event("dead", &dead_ranks);
  return unused;
}

int main(int argc, char** argv) {
  size_t value_bytes = argc > 1 ? atol(argv[1]) : 8;
  int interval_ms = argc > 2 ? atoi(argv[2]) : 100;
  char* value = malloc(value_bytes);
  event_descriptor = open("events", O_WRONLY | O_CREAT | O_APPEND, 0644);
  if (banyan_init() || banyan_get_job_info(&info) || banyan_fence(NULL, NULL)) return 2;
  pthread_t thread;
  pthread_create(&thread, NULL, watch_deaths, NULL);
  write_event("ready", NULL);
  banyan_rank_range_t all_ranks = {0, info.rank_count};
  banyan_rank_set_t survivors = {&all_ranks, 1}, result;
  for (uint32_t is_stopping = 0; !is_stopping;) {
    for (int elapsed_ms = 0; elapsed_ms < interval_ms && access("stop", F_OK); elapsed_ms += 50)
      usleep(50000);
    uint32_t has_stop_file = !access("stop", F_OK);
    for (size_t i = 0; i < value_bytes; i++) value[i] = rand();
    banyan_put("key", value, value_bytes);
    banyan_status_t status = banyan_allreduce(&survivors, &has_stop_file, &is_stopping, 1,
                                              BANYAN_UINT32, BANYAN_MAX, &result);
    if (status && status != BANYAN_ERR_RANKS_LOST) return 3;
    write_event(status ? "fence_error" : "fence_success", &result);
    if (!status) continue;
    if (banyan_shrink(&survivors, &result)) return 3;
    survivors = result;
  }
  write_event("finished", NULL);
  return banyan_finalize();
}
