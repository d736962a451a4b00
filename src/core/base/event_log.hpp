// How the protocols record their state changes for an operator, and for the simulator's traces.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "core/base/types.hpp"

namespace banyan {

// The log has only this many bytes of an event's message.
inline constexpr size_t kMaxEventMessageSize = 2048;

// The handler adds the time and the process.
struct Event {
  std::string type;                // a stable name in snake_case, such as "node_dead"
  std::string message;             // what changed and why, in one line
  IndexSet nodes;                  // the nodes that it concerns; the log prints their hosts
  JobId job_id = 0;                // the job that it concerns, if any
  std::optional<int> exit_status;  // of "job_finished"
  uint64_t submission_id = 0;      // of the job; the members of an ensemble share it
  JobId script_job_id = 0;         // if the job is an unfinished step: the job with --reserve
};

// For state changes, not for periodic work: a process retains a limited number of events.
template <typename... Arguments>
void log_event(const Scheduler& scheduler, std::string type, IndexSet nodes,
               fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  scheduler.log_event({std::move(type), fmt::format(format, std::forward<Arguments>(arguments)...),
                       std::move(nodes)});
}

}  // namespace banyan
