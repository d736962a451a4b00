#include "support/simulated_network.hpp"

#include <algorithm>

#include "support/simulated_socket.hpp"

namespace banyan::test {
namespace {

// A process's address is ::ffff:127.0.0.1 plus its index.
constexpr uint64_t kFirstAddress = 0xffff'7f00'0001;
constexpr uint16_t kPort = 7000;
constexpr IndexRange kAllProcesses{0, UINT32_MAX};

}  // namespace

SimulatedProcess::SimulatedProcess(SimulatedNetwork& network, ProcessIndex index)
    : network_(network),
      index_(index),
      incarnation_(1 + network.draw_integer(UINT64_MAX)),
      clock_offset_(network.draw_duration(std::chrono::hours(100))),
      machine_(&network.assign_machine(index)) {
  for (size_t service = 0; service < transports_.size(); ++service) {
    transports_[service] =
        std::make_unique<SimulatedTransport>(*this, static_cast<SimulatedService>(service));
  }
}

SimulatedProcess::~SimulatedProcess() = default;

Transport& SimulatedProcess::get_transport(SimulatedService service) {
  return *transports_[static_cast<size_t>(service)];
}

Endpoint SimulatedProcess::get_endpoint() const {
  Endpoint endpoint;
  endpoint.addresses.emplace_back(0, kFirstAddress + index_);
  endpoint.port = kPort;
  return endpoint;
}

size_t SimulatedProcess::get_open_link_count() const {
  size_t link_count = 0;
  for (const auto& transport : transports_) link_count += transport->get_sockets().size();
  return link_count;
}

void SimulatedProcess::pause() { is_paused_ = true; }

void SimulatedProcess::resume() {
  is_paused_ = false;
  network_.get_scheduler().schedule_task({}, [this] { run_held_tasks(); });
}

void SimulatedProcess::pause_for(Duration duration) {
  pause();
  network_.get_scheduler().schedule_task(duration, [this] { resume(); });
}

void SimulatedProcess::crash() {
  is_alive_ = false;
  for (const auto& transport : transports_) transport->close_all_links();
}

void SimulatedProcess::lose_machine() {
  is_machine_up_ = false;
  crash();
}

TimePoint SimulatedProcess::get_time() const {
  return network_.get_scheduler().get_time() + clock_offset_;
}

Scheduler::TaskId SimulatedProcess::schedule_task(Duration delay, std::function<void()> task) {
  const auto task_id = std::make_shared<TaskId>();
  *task_id = network_.get_scheduler().schedule_task(
      delay, [this, task_id, task = std::move(task)]() mutable {
        if (!is_alive_) return;
        if (is_paused_ || !held_timers_.empty()) {
          held_timers_.emplace(*task_id, std::move(task));
        } else {
          task();
        }
      });
  return *task_id;
}

void SimulatedProcess::cancel_task(TaskId task_id) {
  network_.get_scheduler().cancel_task(task_id);
  held_timers_.erase(task_id);
}

TimePoint SimulatedProcess::add_cpu_time(Thread& thread, Duration cpu_time) {
  counters_.cpu_time += cpu_time;
  const TimePoint now = network_.scheduler_.get_time();
  if (is_starved()) {
    thread.busy_until =
        std::max(now, thread.busy_until) + cpu_time * network_.conditions_.costs->starvation_factor;
  } else {
    machine_->cpus.add_work(now, thread.busy_until, cpu_time);
  }
  return thread.busy_until;
}

bool SimulatedProcess::is_starved() const {
  return network_.scheduler_.get_time() < machine_->starved_until;
}

void SimulatedProcess::queue_link_event(Thread& thread, Duration cpu_time,
                                        std::function<void()> event) {
  if (!network_.conditions_.costs) {
    run_link_event(std::move(event));
    return;
  }
  thread.events.emplace_back(cpu_time, std::move(event));
  if (thread.events.size() > 1) return;
  if (const TimePoint now = network_.scheduler_.get_time();
      is_starved() && thread.busy_until < now) {
    thread.busy_until = now + network_.draw_duration(network_.conditions_.costs->max_wakeup_delay);
  }
  schedule_next_event(thread);
}

void SimulatedProcess::schedule_next_event(Thread& thread) {
  SimulatedScheduler& scheduler = network_.scheduler_;
  scheduler.schedule_task(thread.busy_until - scheduler.get_time(), [this, &thread] {
    run_link_event([this, &thread] {
      add_cpu_time(thread, thread.events.front().first);
      thread.events.front().second();
      thread.events.pop_front();
      if (!thread.events.empty()) schedule_next_event(thread);
    });
  });
}

void SimulatedProcess::run_link_event(std::function<void()> event) {
  if (!is_alive_) return;
  if (is_paused_ || !held_link_events_.empty()) {
    held_link_events_.push_back(std::move(event));
  } else {
    event();
  }
}

// Expired timers run before buffered input is read: the worse order for code with timeouts.
void SimulatedProcess::run_held_tasks() {
  while (is_alive_ && !is_paused_ && !held_timers_.empty()) {
    held_timers_.extract(held_timers_.begin()).mapped()();
  }
  while (is_alive_ && !is_paused_ && !held_link_events_.empty()) {
    const auto event = std::move(held_link_events_.front());
    held_link_events_.pop_front();
    event();
  }
}

SimulatedNetwork::SimulatedNetwork(uint64_t seed, NetworkConditions conditions)
    : random_(seed), conditions_(conditions) {}

SimulatedProcess& SimulatedNetwork::add_process() {
  return *processes_.emplace_back(std::make_unique<SimulatedProcess>(*this, get_process_count()));
}

SimulatedMachine& SimulatedNetwork::assign_machine(ProcessIndex index) {
  const CostModel costs = conditions_.costs.value_or(CostModel{});
  if (index == 0 || (index - 1) % costs.processes_per_machine == 0) {
    machines_.push_back({.cpus = SharedResource(costs.cpus_per_machine)});
  }
  return machines_.back();
}

void SimulatedNetwork::move_process(SimulatedProcess& process, uint32_t machine_index) {
  const SimulatedMachine machine{.cpus = SharedResource(conditions_.costs->cpus_per_machine)};
  process.machine_ = &indexed_machines_.try_emplace(machine_index, machine).first->second;
}

void SimulatedNetwork::starve_machine(uint32_t machine_index, Duration duration) {
  indexed_machines_.at(machine_index).starved_until = scheduler_.get_time() + duration;
}

SimulatedProcess* SimulatedNetwork::find_process(const Endpoint& endpoint) {
  if (endpoint.addresses.empty()) return nullptr;
  const uint64_t index = endpoint.addresses.front().low() - kFirstAddress;
  return index < processes_.size() ? processes_[index].get() : nullptr;
}

void SimulatedNetwork::block_one_way(IndexSet sources, IndexSet destinations) {
  blocked_paths_.emplace_back(std::move(sources), std::move(destinations));
}

void SimulatedNetwork::partition(const IndexSet& first_side, const IndexSet& second_side) {
  blocked_paths_.emplace_back(first_side, second_side);
  blocked_paths_.emplace_back(second_side, first_side);
}

void SimulatedNetwork::block_pair(ProcessIndex first, ProcessIndex second) {
  partition(IndexSet::from_indexes({first}), IndexSet::from_indexes({second}));
}

void SimulatedNetwork::reject_pair(ProcessIndex first, ProcessIndex second) {
  rejected_paths_.emplace(first, second);
  rejected_paths_.emplace(second, first);
  reset_links(first, second);
}

void SimulatedNetwork::isolate_process(ProcessIndex index) {
  partition(IndexSet::from_indexes({index}), IndexSet(kAllProcesses));
}

void SimulatedNetwork::block_all() {
  block_one_way(IndexSet(kAllProcesses), IndexSet(kAllProcesses));
}

void SimulatedNetwork::reset_links(ProcessIndex first, ProcessIndex second) {
  reset_links_to(first, IndexSet::from_indexes({second}));
}

void SimulatedNetwork::reset_links(ProcessIndex index) {
  reset_links_to(index, IndexSet(kAllProcesses));
}

void SimulatedNetwork::reset_links_to(ProcessIndex index, const IndexSet& peers) {
  for (const auto& transport : get_process(index).transports_) {
    for (const auto& [link, socket] : transport->get_sockets()) {
      if (peers.contains(socket->get_remote_index())) socket->inject_reset();
    }
  }
}

bool SimulatedNetwork::is_reachable(const SimulatedProcess& source,
                                    const SimulatedProcess& destination) const {
  return source.is_machine_up_ && destination.is_machine_up_ &&
         std::ranges::none_of(blocked_paths_, [&](const auto& path) {
           return path.first.contains(source.index_) && path.second.contains(destination.index_);
         });
}

bool SimulatedNetwork::draw_loss(const SimulatedProcess& source,
                                 const SimulatedProcess& destination) {
  constexpr uint64_t kResolution = 1'000'000;
  const auto entry = loss_by_pair_.find(std::minmax(source.index_, destination.index_));
  const double probability =
      entry == loss_by_pair_.end() ? conditions_.loss_probability : entry->second;
  return probability > 0 &&
         static_cast<double>(draw_integer(kResolution)) < probability * kResolution;
}

}  // namespace banyan::test
