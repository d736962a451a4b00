#include "core/job/wrapped_programs.hpp"

#include <algorithm>

namespace banyan {

void WrappedPrograms::add_program(Rank rank, Program program) {
  programs_.emplace(rank, std::move(program));
  schedule_poll();
}

bool WrappedPrograms::has_terminating_program(const IndexSet& ranks) const {
  return std::ranges::any_of(programs_, [&](const auto& entry) {
    return ranks.contains(entry.first) && entry.second.is_terminating();
  });
}

void WrappedPrograms::schedule_poll() {
  constexpr std::chrono::seconds kPollInterval{2};
  if (programs_.empty()) return;
  poll_timer_.start_unless_pending(kPollInterval, [this] { poll_programs(); });
}

void WrappedPrograms::poll_programs() {
  std::map<Rank, Program> ended_programs;
  for (auto& [rank, program] : programs_) {
    if (program.was_found_ended) {
      ended_programs.emplace(rank, program);
    } else {
      program.was_found_ended = program.has_ended();
    }
  }
  for (const auto& [rank, program] : ended_programs) {
    program.detach_session();  // an unread Finalize request removes the program
    if (programs_.erase(rank) > 0) on_death_(rank);
  }
  schedule_poll();
}

}  // namespace banyan
