#pragma once

#include "core/base/scheduler.hpp"
#include "core/store/record_copies.hpp"

namespace banyan {

// Completes fetches that need no network. A completion inside its request could recurse without
// end, or read the store while a frame's contributions are only partly published.
class DeferredCompletions {
 public:
  explicit DeferredCompletions(Scheduler& scheduler) : timer_(scheduler) {}

  // `completion` runs in a later task, unless this object is destroyed first.
  void add_completion(FetchCompletion completion, RecordCopies copies = {}) {
    entries_.emplace_back(std::move(completion), std::move(copies));
    timer_.start_unless_pending({}, [this] {
      for (const auto& entry : std::exchange(entries_, {})) entry.first(entry.second);
    });
  }

 private:
  std::vector<std::pair<FetchCompletion, RecordCopies>> entries_;
  Timer timer_;
};

}  // namespace banyan
