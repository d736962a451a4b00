// CPU time and bandwidth for the simulated network. Without a CostModel both are unlimited.
#pragma once

#include <algorithm>
#include <set>

#include "core/base/scheduler.hpp"

namespace banyan::test {

// The defaults are those measured on two-core VMs with a tunnelled network.
struct CostModel {
  uint32_t processes_per_machine = 8;  // the first process has a machine of its own
  uint32_t cpus_per_machine = 2;
  // Each is the CPU time of one end. Frames that a link gets at the same time share a packet.
  Duration packet_time = std::chrono::microseconds(100);
  Duration frame_time = std::chrono::microseconds(5);
  Duration connection_time = std::chrono::microseconds(400);  // TLS, besides its packets
  double cpu_bytes_per_second = 1e9;
  double network_bytes_per_second = 70e6;  // of a machine, in each direction
  // While the ranks' start starves a machine of 64 nodes: each thread and the tunnel's process get
  // this fraction of a CPU, and a thread that wakes waits for up to the delay.
  int starvation_factor = 32;
  Duration max_wakeup_delay = std::chrono::milliseconds(100);
};

inline Duration get_transfer_time(size_t byte_count, double bytes_per_second) {
  return std::chrono::ceil<Duration>(
      std::chrono::duration<double>(static_cast<double>(byte_count) / bytes_per_second));
}

// CPUs or a network interface, shared equally by its busy users: threads or connections.
class SharedResource {
 public:
  SharedResource() = default;
  explicit SharedResource(uint32_t capacity) : capacity_(capacity) {}

  // Appends `work` to that of the user that is busy until busy_until, and advances that time.
  void add_work(TimePoint now, TimePoint& busy_until, Duration work) {
    end_times_.erase(end_times_.begin(), end_times_.upper_bound(now));
    if (const auto entry = end_times_.find(busy_until); entry != end_times_.end()) {
      end_times_.erase(entry);
    }
    const auto user_count = static_cast<int64_t>(end_times_.size() + 1);
    busy_until = std::max(now, busy_until) + work * std::max(user_count, capacity_) / capacity_;
    end_times_.insert(busy_until);
  }

 private:
  int64_t capacity_ = 1;
  std::multiset<TimePoint> end_times_;  // one per busy user
};

struct SimulatedMachine {
  // Returns when a packet that arrives at `time` has passed the tunnel, whose queue is FIFO.
  TimePoint pass_tunnel(TimePoint time, Duration work) {
    if (time >= starved_until) return time;
    tunnel_busy_until = std::min(std::max(time, tunnel_busy_until) + work, starved_until);
    return tunnel_busy_until;
  }

  SharedResource cpus;
  SharedResource uplink;
  SharedResource downlink;
  TimePoint starved_until;
  TimePoint tunnel_busy_until;
};

}  // namespace banyan::test
