#pragma once

#include <functional>
#include <string>

#include "core/base/scheduler.hpp"

namespace banyan {

// Under a low limit a listener holds few unauthenticated connections and resets the others, which
// the failure that follows does not show. Returns `failure`, with a hint if the limit is that low.
std::string add_descriptor_hint(const std::string& failure);

// Links and listeners retry an operation that finds no descriptor, which overcomes a brief shortage
// but would hide a lasting one forever. This reports a lasting one, whichever of them it affects.
class DescriptorWatch {
 public:
  // `on_shortage` runs once a second while the shortage lasts. is_final: it has outlasted several
  // reports, so the process cannot rely on its links to deliver one.
  using Handler = std::function<void(const std::string& message, bool is_final)>;

  DescriptorWatch(Scheduler& scheduler, Handler on_shortage);

 private:
  void schedule_sample();

  Handler on_shortage_;
  Timer timer_;
  uint32_t failed_sample_count_ = 0;  // consecutive
};

}  // namespace banyan
