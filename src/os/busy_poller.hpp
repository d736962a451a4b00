// Polls for an event before the thread blocks, because waking a halted CPU costs the sender and the
// receiver tens of microseconds. A thread polls only if all of these hold:
//   - its recent waits were shorter than kMaxPollDuration, so an idle thread never polls;
//   - the machine's runnable threads fit into half of the CPUs that this thread may use;
//   - it was not recently preempted or throttled during a poll.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

namespace banyan::os {

// What BusyPoller needs from the kernel. Tests replace it.
struct SchedulerProbe {
  static std::chrono::nanoseconds get_time();
  static uint32_t get_cpu_count();
  // Includes the caller. Returns UINT32_MAX if /proc/loadavg does not tell.
  static uint32_t get_runnable_thread_count();
  // Involuntary context switches of the calling thread.
  static uint64_t get_preemption_count();
  static void yield_cpu();
};

// Not thread-safe.
template <typename Probe = SchedulerProbe>
class BusyPoller {
 public:
  using Nanoseconds = std::chrono::nanoseconds;

  static constexpr Nanoseconds kMaxPollDuration = std::chrono::milliseconds(1);

  explicit BusyPoller(Probe probe = {}) : probe_(probe) {}

  // Calls poll_once() zero or more times, and then block() unless that has returned true.
  template <typename PollOnce, typename Block>
  void wait_for_event(PollOnce poll_once, Block block) {
    const Nanoseconds start_time = probe_.get_time();
    if (score_ < kMinScore || !poll_for_event(poll_once, start_time)) block();
    const bool is_short = probe_.get_time() - start_time < kMaxPollDuration;
    score_ = std::clamp(score_ + (is_short ? 1 : -kLongWaitPenalty), 0, kMaxScore);
  }

 private:
  static constexpr int kMinScore = 32;
  static constexpr int kMaxScore = 48;
  static constexpr int kLongWaitPenalty = 4;
  static constexpr uint32_t kMinCpuCount = 4;
  static constexpr Nanoseconds kIdleSampleInterval = std::chrono::microseconds(200);
  static constexpr Nanoseconds kBusySampleInterval = std::chrono::milliseconds(1);
  // A preemption suspends polling for this multiple of its duration.
  static constexpr int kSuspensionFactor = 50;
  static constexpr Nanoseconds kMaxSuspension = std::chrono::seconds(5);

  template <typename PollOnce>
  bool poll_for_event(PollOnce& poll_once, Nanoseconds start_time) {
    for (Nanoseconds time = start_time;
         time - start_time < kMaxPollDuration && has_idle_cpus(time);) {
      if (poll_once()) return true;
      probe_.yield_cpu();  // the kernel may have woken the peer on this CPU
      const Nanoseconds previous_time = std::exchange(time, probe_.get_time());
      suspend_if_preempted(time, time - previous_time);
    }
    return false;
  }

  bool has_idle_cpus(Nanoseconds time) {
    if (time < next_sample_time_) return has_idle_cpus_;
    const uint32_t cpu_count = probe_.get_cpu_count();
    if (cpu_count < kMinCpuCount) {
      suspend_until(time + kMaxSuspension);
    } else if (probe_.get_runnable_thread_count() > cpu_count / 2) {
      suspend_until(time + kBusySampleInterval);
    } else {
      has_idle_cpus_ = true;
      next_sample_time_ = time + kIdleSampleInterval;
      preemption_count_ = probe_.get_preemption_count();
    }
    return has_idle_cpus_;
  }

  // A delay without a context switch is the hypervisor's, and blocking would not avoid it.
  void suspend_if_preempted(Nanoseconds time, Nanoseconds delay) {
    if (delay < kMaxPollDuration || probe_.get_preemption_count() == preemption_count_) return;
    suspend_until(time + std::min(kSuspensionFactor * delay, kMaxSuspension));
  }

  void suspend_until(Nanoseconds time) {
    has_idle_cpus_ = false;
    next_sample_time_ = time;
  }

  [[no_unique_address]] Probe probe_;
  int score_ = 0;  // rises with each short wait and falls with each long one
  bool has_idle_cpus_ = false;
  Nanoseconds next_sample_time_{};
  uint64_t preemption_count_ = 0;  // at the last sample
};

}  // namespace banyan::os
