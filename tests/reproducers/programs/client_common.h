/* Shared by the reproducers of the client library. */
#define _GNU_SOURCE
#include <banyan.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define MIB ((size_t)1 << 20)
#define CHECK(call) check_status(call, #call)

static inline void check_status(banyan_status_t status, const char* call) {
  if (status == BANYAN_OK) return;
  printf("SETUP %s: %s\n", call, banyan_strerror(status));
  banyan_abort(2, "setup failed");
}

static inline double get_time_s(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static inline int is_control(void) {
  return getenv("CONTROL") != NULL && *getenv("CONTROL") == '1';
}

static inline banyan_job_info_t initialize_rank(void) {
  banyan_job_info_t job;
  setvbuf(stdout, NULL, _IOLBF, 0);
  CHECK(banyan_init());
  CHECK(banyan_get_job_info(&job));
  return job;
}
