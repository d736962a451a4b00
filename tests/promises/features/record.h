// Appends lines of the form "TIME JOB RANK EVENT FIELD..." to the file $RECORD_PATH.
#pragma once

#include <err.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static const char* job_label;
static int own_rank;
static int record_descriptor;

static inline const char* get_variable(const char* name) {
  const char* value = getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing calls setenv
  return value == NULL ? "0" : value;
}

__attribute__((format(printf, 1, 2))) static inline void record_event(const char* format, ...) {
  char text[256];
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(text, sizeof text, format, arguments);
  va_end(arguments);
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  dprintf(record_descriptor, "%ld.%09ld %s %d %s\n", now.tv_sec, now.tv_nsec, job_label, own_rank,
          text);
}

static inline void record_start(const char* label) {
  job_label = label;
  own_rank = atoi(get_variable("BANYAN_RANK"));
  record_descriptor = open(get_variable("RECORD_PATH"), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (record_descriptor < 0) err(99, "cannot open $RECORD_PATH");
  record_event("start %d %s %s", getpid(), get_variable("BANYAN_DAEMON_PID"),
               get_variable("BANYAN_SIZE"));
}

static inline bool is_stop_requested(void) { return access(get_variable("STOP_PATH"), F_OK) == 0; }
