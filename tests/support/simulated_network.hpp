// Processes and TCP links in virtual time, with faults. Deterministic for a given seed.
//
// A link is set up in two round trips: the peer's kernel answers the first and the peer's process
// the second. A segment that cannot be delivered or acknowledged stalls its direction, and is
// retransmitted with exponential backoff from 200 ms (a SYN from 1 s).
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <unordered_map>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/transport.hpp"
#include "core/topology/node_table.hpp"
#include "support/cost_model.hpp"
#include "support/simulated_scheduler.hpp"

namespace banyan::test {

enum class SimulatedService : uint8_t { kLaunch, kMembership, kMesh, kClient };

// Processes are numbered from 0 in the order of creation.
using ProcessIndex = uint32_t;

struct NetworkConditions {
  Duration delay = std::chrono::microseconds(500);   // one way
  Duration jitter = std::chrono::microseconds(200);  // uniform extra delay; links stay ordered
  Duration connect_delay{};     // added to each SYN, as by a slow first contact
  double loss_probability = 0;  // per transmission of a segment
  // Closes mesh links, and membership links that are still connecting, with kUnreachable.
  Duration unacknowledged_timeout = std::chrono::seconds(2);
  std::optional<CostModel> costs;  // must not change after the first process is added
};

struct ProcessCounters {
  uint64_t frames_sent = 0;
  uint64_t frames_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t links_opened = 0;
  uint64_t links_accepted = 0;  // by the kernel, so also during a pause
  Duration cpu_time{};          // with a CostModel
};

class SimulatedNetwork;
class SimulatedTransport;

// A process that fails independently of all others. It is its own Scheduler, with a random clock
// offset. Link events wait for their thread's CPU time; timers do not.
class SimulatedProcess : public Scheduler {
 public:
  SimulatedProcess(SimulatedNetwork& network, ProcessIndex index);
  ~SimulatedProcess() override;

  ProcessIndex get_index() const { return index_; }
  Scheduler& get_scheduler() { return *this; }
  Transport& get_transport(SimulatedService service);
  Endpoint get_endpoint() const;
  uint64_t get_incarnation() const { return incarnation_; }
  void set_incarnation(uint64_t incarnation) { incarnation_ = incarnation; }
  NodeEntry get_node_entry() const { return {get_endpoint(), incarnation_, index_}; }
  const ProcessCounters& get_counters() const { return counters_; }
  size_t get_open_link_count() const;

  // Holds timers and link events until resume(). The kernel still accepts connections and data.
  void pause();
  void resume();
  void pause_for(Duration duration);
  // Ends the process: no further task or event runs, its links close after the data that was
  // already sent, and its port refuses connections. A task of the process itself may call this.
  void crash();
  // Ends the process without any notice to its peers, now or later.
  void lose_machine();
  bool is_alive() const { return is_alive_; }
  bool is_paused() const { return is_paused_; }

  TimePoint get_time() const override;
  TaskId schedule_task(Duration delay, std::function<void()> task) override;
  void cancel_task(TaskId task_id) override;

 private:
  friend class SimulatedNetwork;
  friend class SimulatedTransport;
  friend class SimulatedSocket;

  // As in a daemon, one thread accepts all connections and serves the membership links.
  struct Thread {
    TimePoint busy_until;
    std::deque<std::pair<Duration, std::function<void()>>> events;  // with their CPU times
  };

  Thread& get_thread(SimulatedService service) {
    return service == SimulatedService::kMembership ? monitor_thread_ : main_thread_;
  }
  // Returns the time at which `thread` has done that work.
  TimePoint add_cpu_time(Thread& thread, Duration cpu_time);
  void queue_link_event(Thread& thread, Duration cpu_time, std::function<void()> event);
  void schedule_next_event(Thread& thread);
  void run_link_event(std::function<void()> event);
  void run_held_tasks();
  bool is_starved() const;

  SimulatedNetwork& network_;
  ProcessIndex index_;
  uint64_t incarnation_;
  Duration clock_offset_;
  bool is_alive_ = true;
  bool is_machine_up_ = true;
  bool is_paused_ = false;
  std::map<TaskId, std::function<void()>> held_timers_;
  std::deque<std::function<void()>> held_link_events_;
  std::array<std::unique_ptr<SimulatedTransport>, 4> transports_;
  ProcessCounters counters_;
  SimulatedMachine* machine_;
  Thread main_thread_;
  Thread monitor_thread_;
};

// Must outlive the objects that use its processes' schedulers and transports.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(uint64_t seed, NetworkConditions conditions = {});

  SimulatedProcess& add_process();
  SimulatedProcess& get_process(ProcessIndex index) { return *processes_.at(index); }
  uint32_t get_process_count() const { return static_cast<uint32_t>(processes_.size()); }
  // Returns nullptr if no process has that endpoint.
  SimulatedProcess* find_process(const Endpoint& endpoint);

  // Moves a new process to a machine that it shares only with the others that this call moves.
  void move_process(SimulatedProcess& process, uint32_t machine_index);
  // For a machine of move_process, as CostModel describes.
  void starve_machine(uint32_t machine_index, Duration duration);

  // Global time. No fault affects the tasks of this scheduler.
  SimulatedScheduler& get_scheduler() { return scheduler_; }
  void run_for(Duration duration) { scheduler_.run_for(duration); }
  // May be changed at any time.
  NetworkConditions& get_conditions() { return conditions_; }

  // Drops every packet from a process in `sources` to one in `destinations`. Rules accumulate.
  void block_one_way(IndexSet sources, IndexSet destinations);
  void partition(const IndexSet& first_side, const IndexSet& second_side);
  void block_pair(ProcessIndex first, ProcessIndex second);
  void isolate_process(ProcessIndex index);
  // Drops every packet between any two processes.
  void block_all();
  void heal_partitions() { blocked_paths_.clear(); }
  // Replaces NetworkConditions::loss_probability between two processes, in both directions.
  void set_pair_loss(ProcessIndex first, ProcessIndex second, double probability) {
    loss_by_pair_[std::minmax(first, second)] = probability;
  }
  // A permanent packet filter that resets the links between two processes and refuses new ones.
  void reject_pair(ProcessIndex first, ProcessIndex second);

  // Resets the links of every service between two processes, or all links of one. Each direction
  // loses a random suffix of the frames in flight, and the ends notice at different times.
  void reset_links(ProcessIndex first, ProcessIndex second);
  void reset_links(ProcessIndex index);

  // Uniform in [0, bound) and [0, maximum].
  uint64_t draw_integer(uint64_t bound) { return random_() % bound; }
  Duration draw_duration(Duration maximum) { return Duration(draw_integer(maximum.count() + 1)); }

 private:
  friend class SimulatedProcess;
  friend class SimulatedSocket;

  SimulatedMachine& assign_machine(ProcessIndex index);
  bool is_reachable(const SimulatedProcess& source, const SimulatedProcess& destination) const;
  bool draw_loss(const SimulatedProcess& source, const SimulatedProcess& destination);
  void reset_links_to(ProcessIndex index, const IndexSet& peers);

  SimulatedScheduler scheduler_;
  std::mt19937_64 random_;
  NetworkConditions conditions_;
  std::vector<std::pair<IndexSet, IndexSet>> blocked_paths_;
  std::set<std::pair<ProcessIndex, ProcessIndex>> rejected_paths_;
  std::deque<SimulatedMachine> machines_;
  std::map<uint32_t, SimulatedMachine> indexed_machines_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
  std::map<std::pair<ProcessIndex, ProcessIndex>, double> loss_by_pair_;
  LinkId last_link_id_ = 0;
};

}  // namespace banyan::test
