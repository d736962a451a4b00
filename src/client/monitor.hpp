#pragma once

#include <pthread.h>

#include "client/deadline.hpp"

namespace banyan::client {

// A mutex with a condition variable. Unlike their standard counterparts, it needs no libstdc++.
class Monitor {
 public:
  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }
  void notify_all() { pthread_cond_broadcast(&condition_); }

  void wait_for_notification(Deadline deadline = {}) {
    const timespec time = deadline.to_timespec();
    pthread_cond_clockwait(&condition_, &mutex_, CLOCK_MONOTONIC, &time);
  }

 private:
  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
  pthread_cond_t condition_ = PTHREAD_COND_INITIALIZER;
};

}  // namespace banyan::client
