// What all parts of one simulation share.
#pragma once

#include <fmt/format.h>

#include <list>
#include <stdexcept>

#include "simulation/ground_truth.hpp"
#include "simulation/observer.hpp"
#include "simulation/workload/workload.hpp"

namespace banyan::simulation {

// Ends the simulation. The message starts with the name of the violated promise.
template <typename... Arguments>
[[noreturn]] void report_violation(fmt::format_string<Arguments...> format,
                                   Arguments&&... arguments) {
  throw std::logic_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline std::string describe_node(NodeIndex node) {
  return node == kRootNode ? "root" : fmt::format("node {}", node);
}

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

enum class TraceLevel : uint8_t { kNone, kCluster, kRanks, kFrames };

struct SimulationResult {
  std::string violation;  // empty if there is none
  uint64_t digest = 0;    // of the time, sender and header of every frame
  uint64_t frame_count = 0;
  bool has_job_started = false;
  uint32_t failover_count = 0;
  std::vector<std::string_view> fault_triggers;  // of each injected fault: a frame type or "time"
  Duration max_detection_time{};
  bool operator==(const SimulationResult&) const = default;
};

// One job's truth and checkers, and access to what the jobs share. Processes use the first job's.
struct Context {
  Context(Scenario scenario, TraceLevel trace_level, test::SimulatedNetwork& network,
          SimulationResult& result, std::list<Context>& jobs)
      : scenario(std::move(scenario)),
        trace_level(trace_level),
        network(network),
        result(result),
        jobs(jobs) {}

  Context& get_job(JobId job_id) const {
    return *std::next(jobs.begin(), static_cast<ptrdiff_t>(job_id - 1));
  }
  // The last job_end_time, once every job has one.
  std::optional<TimePoint> find_end_time() const {
    std::optional<TimePoint> end_time;
    for (const Context& job : jobs) {
      if (!job.truth.job_end_time) return std::nullopt;
      end_time = std::max(end_time, job.truth.job_end_time);
    }
    return end_time;
  }

  // Global time, which no fault affects.
  Scheduler& get_scheduler() { return network.get_scheduler(); }
  TimePoint get_time() { return get_scheduler().get_time(); }

  // True if `node` must survive and the promises' deadline for an event at start_time has passed.
  bool is_overdue(NodeIndex node, TimePoint start_time, Duration timeout = 10s) {
    return start_time < get_time() - timeout && truth.must_survive(node) &&
           get_time() > truth.get_deadline(node, start_time, timeout);
  }

  void notify_observers(auto event, const auto&... arguments) const {
    for (const auto& observer : observers) (*observer.*event)(arguments...);
  }

  void notify_all_jobs(auto event, const auto&... arguments) const {
    for (const Context& job : jobs) job.notify_observers(event, arguments...);
  }

  template <typename... Arguments>
  void trace_event(TraceLevel level, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
    if (level > trace_level) return;
    fmt::print("{:10.6f}  {}{}\n", to_seconds(get_time() - start_time),
               scenario.job.id == 1 ? "" : fmt::format("job {}: ", scenario.job.id),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const Scenario scenario;
  const Workload workload{scenario};
  TraceLevel trace_level;
  test::SimulatedNetwork& network;
  TimePoint start_time = get_time();
  GroundTruth truth;
  std::optional<wire::BackupLocationT> backup;  // of all jobs, in the first one's context
  SimulationResult& result;
  std::list<Context>& jobs;  // in the order of their ids
  std::vector<std::unique_ptr<Observer>> observers;
};

}  // namespace banyan::simulation
