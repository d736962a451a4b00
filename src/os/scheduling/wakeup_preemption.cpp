#include "os/scheduling/wakeup_preemption.hpp"

#include <sched.h>

#include <utility>

namespace banyan::os {
namespace {

thread_local bool is_preemption_disabled = false;

bool set_policy(int policy) {
  const sched_param parameters{};
  return ::sched_setscheduler(0, policy, &parameters) == 0;
}

}  // namespace

void disable_wakeup_preemption() {
  if (is_preemption_disabled || !has_default_policy()) return;
  is_preemption_disabled = set_policy(SCHED_BATCH);
}

void restore_wakeup_preemption() {
  if (std::exchange(is_preemption_disabled, false)) set_policy(SCHED_OTHER);
}

bool has_default_policy() {
  return is_preemption_disabled || ::sched_getscheduler(0) == SCHED_OTHER;
}

}  // namespace banyan::os
