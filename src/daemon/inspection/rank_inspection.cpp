#include "daemon/inspection/rank_inspection.hpp"

#include "daemon/inspection/stack_tracer.hpp"
#include "os/process/descendants.hpp"
#include "os/process/process_info.hpp"

namespace banyan {
namespace {

// In place of a job's id, so that neither kind of task delays the other, or a launch.
constexpr JobId kStateTasks = UINT64_MAX;
constexpr JobId kStackTasks = UINT64_MAX - 1;

struct Inspection {
  std::vector<RankProcess> processes;
  RankHost::InspectionCompletion completion;
  size_t pending_count = 0;
};

// Looks through wrappers that wait for a child. In a pipeline, the program is the largest process.
std::pair<pid_t, os::ProcessState> find_program(pid_t pid) {
  const os::ProcessState state = os::read_process_state(pid);
  std::optional<std::pair<pid_t, os::ProcessState>> largest;
  if (state.letter == 'S' && os::is_waiting_for_child(pid)) {
    for (const pid_t child : os::list_children(pid)) {
      const auto program = find_program(child);
      if (!largest || program.second.resident_page_count > largest->second.resident_page_count) {
        largest = program;
      }
    }
  }
  return largest.value_or(std::pair(pid, state));
}

wire::RankState convert_state(char letter) {
  switch (letter) {
    case 'R':
      return wire::RankState::Running;
    case 'S':
    case 'I':
      return wire::RankState::Sleeping;
    case 'D':
      return wire::RankState::Uninterruptible;
    case 'T':
    case 't':
      return wire::RankState::Stopped;
    default:
      return wire::RankState::Exited;
  }
}

void trace_stacks(SpawnPool& spawn_pool, const std::shared_ptr<Inspection>& inspection) {
  const auto deadline = std::chrono::steady_clock::now() + kStackTraceTimeout;
  std::vector<SpawnPool::Task> tasks;
  for (RankProcess& process : inspection->processes) {
    if (process.pid == 0 || process.state == wire::RankState::Exited) continue;
    tasks.emplace_back([inspection, &process, deadline](os::DescriptorSlots&) {
      process.stack = trace_stack(process.program_pid, deadline);
      return [inspection] {
        if (--inspection->pending_count == 0) inspection->completion(inspection->processes);
      };
    });
  }
  inspection->pending_count = tasks.size();
  if (tasks.empty()) inspection->completion(inspection->processes);
  spawn_pool.submit_tasks(kStackTasks, std::move(tasks));
}

}  // namespace

void inspect_processes(SpawnPool& spawn_pool, std::vector<RankProcess> processes, bool has_stacks,
                       RankHost::InspectionCompletion completion) {
  const auto inspection =
      std::make_shared<Inspection>(Inspection{std::move(processes), std::move(completion)});
  spawn_pool.submit_tasks(kStateTasks,
                          {[&spawn_pool, inspection, has_stacks](os::DescriptorSlots&) {
                            for (RankProcess& process : inspection->processes) {
                              if (process.pid == 0) continue;
                              const auto [pid, state] = find_program(process.pid);
                              process.program_pid = pid;
                              process.state = convert_state(state.letter);
                            }
                            return [&spawn_pool, inspection, has_stacks] {
                              if (has_stacks) {
                                trace_stacks(spawn_pool, inspection);
                              } else {
                                inspection->completion(inspection->processes);
                              }
                            };
                          }});
}

}  // namespace banyan
