#pragma once

#include <pthread.h>

namespace banyan::client {

// Defers the cancellation of this thread during its lifetime.
class CancellationGuard {
 public:
  CancellationGuard() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  CancellationGuard(const CancellationGuard&) = delete;
  CancellationGuard& operator=(const CancellationGuard&) = delete;
  ~CancellationGuard() { pthread_setcancelstate(previous_state_, nullptr); }

 private:
  int previous_state_ = 0;
};

}  // namespace banyan::client
