// Polls for an event before the thread blocks, because waking a halted CPU costs the sender and the
// receiver tens of microseconds. A thread polls only if all of these hold:
//   - its mean wait is shorter than kMaxPollDuration, so an idle thread never polls;
//   - the machine's runnable threads fit into the CPUs that this thread may use. A longer mean wait
//     needs more idle CPUs, so that the threads with the most events get them. Those also poll
//     through a burst of runnable threads, to which they yield, if half of the CPUs were just idle;
//   - it was not recently preempted during a poll.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

namespace banyan::os {

// What BusyPoller needs from the kernel. Tests replace it.
struct SchedulerProbe {
  static std::chrono::nanoseconds get_time();
  // The CPUs on which the caller may poll: none under a CPU quota, which polls would use up.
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

  // While this holds, the caller may as well block without wait_for_event.
  bool is_suspended() const {
    return runnable_count_ == UINT32_MAX && probe_.get_time() < next_sample_time_;
  }

  // Calls poll_once() zero or more times, and then block() unless that has returned true.
  template <typename PollOnce, typename Block>
  void wait_for_event(PollOnce poll_once, Block block) {
    const Nanoseconds start_time = probe_.get_time();
    if (mean_wait_ >= kMaxPollDuration || !poll_for_event(poll_once, start_time)) block();
    mean_wait_ += (std::min(probe_.get_time() - start_time, kMaxCountedWait) - mean_wait_) / 16;
  }

 private:
  static constexpr Nanoseconds kMaxCountedWait = 8 * kMaxPollDuration;
  // Up to this mean wait a thread may take the last idle CPU.
  static constexpr Nanoseconds kShortWait = std::chrono::microseconds(200);
  static constexpr uint32_t kMinCpuCount = 4;
  static constexpr Nanoseconds kSampleInterval = std::chrono::microseconds(200);
  static constexpr Nanoseconds kOverloadSuspension = std::chrono::milliseconds(1);
  static constexpr Nanoseconds kMaxBurstDuration = std::chrono::milliseconds(10);
  static constexpr Nanoseconds kMaxWaitInBurst = std::chrono::microseconds(300);
  // A longer preemption suspends polling for kSuspensionFactor times its duration.
  static constexpr Nanoseconds kMaxPreemption = std::chrono::milliseconds(2);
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
    if (time >= next_sample_time_) sample_load(time);
    if (can_ignore_burst(time)) return true;
    return runnable_count_ * std::max(mean_wait_, kShortWait) <= cpu_count_ * kShortWait;
  }

  bool can_ignore_burst(Nanoseconds time) const {
    return mean_wait_ < kMaxWaitInBurst && time < burst_end_time_;
  }

  void sample_load(Nanoseconds time) {
    cpu_count_ = probe_.get_cpu_count();
    if (cpu_count_ < kMinCpuCount) {
      suspend_until(time + kMaxSuspension);
      return;
    }
    runnable_count_ = probe_.get_runnable_thread_count();
    if (runnable_count_ <= cpu_count_ / 2) burst_end_time_ = time + kMaxBurstDuration;
    if (runnable_count_ > cpu_count_ && !can_ignore_burst(time)) {
      suspend_until(time + kOverloadSuspension);
      return;
    }
    next_sample_time_ = time + kSampleInterval;
    preemption_count_ = probe_.get_preemption_count();
  }

  // A delay without a context switch is the hypervisor's, and blocking would not avoid it.
  void suspend_if_preempted(Nanoseconds time, Nanoseconds delay) {
    if (delay < kMaxPreemption || probe_.get_preemption_count() == preemption_count_) return;
    suspend_until(time + std::min(kSuspensionFactor * delay, kMaxSuspension));
  }

  void suspend_until(Nanoseconds time) {
    runnable_count_ = UINT32_MAX;
    burst_end_time_ = {};
    next_sample_time_ = time;
  }

  [[no_unique_address]] Probe probe_;
  Nanoseconds mean_wait_ = kMaxCountedWait;  // an exponential moving average
  Nanoseconds next_sample_time_{};
  Nanoseconds burst_end_time_{};
  // The last sample.
  uint32_t cpu_count_ = 0;
  uint32_t runnable_count_ = 0;
  uint64_t preemption_count_ = 0;
};

}  // namespace banyan::os
