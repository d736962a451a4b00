#include "daemon/lease.hpp"

namespace banyan {
namespace {

// A lease lasts 8 s from a contact with the root, and a verdict needs 5 s of silence.
constexpr std::chrono::milliseconds kMinFreshLease{3250};

}  // namespace

void Lease::extend_until(TimePoint deadline) {
  watchdog_.extend_lease(deadline);
  deadline_ = deadline;
  deadline_.notify_all();
}

void Lease::wait_until_fresh() const {
  for (TimePoint deadline = deadline_; deadline - std::chrono::steady_clock::now() < kMinFreshLease;
       deadline = deadline_) {
    deadline_.wait(deadline);
  }
}

}  // namespace banyan
