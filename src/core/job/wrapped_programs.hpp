// The processes of a job that have called banyan_init in place of a rank's own process.
//
// No second process of a rank can connect. The rank's death is therefore certain once its program
// has ended without banyan_finalize, whatever the wrapper does next.
#pragma once

#include <functional>
#include <map>

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "core/base/types.hpp"

namespace banyan {

class WrappedPrograms {
 public:
  struct Program {
    // True if has_ended is, and also while a killed program releases its memory.
    std::function<bool()> is_terminating;
    std::function<bool()> has_ended;
    // Handles the requests that the program has written, and closes its session.
    std::function<void()> detach_session;
    bool was_found_ended = false;
  };

  // on_death runs at the second poll that finds a program ended, so a wrapper that exits within one
  // interval precedes it.
  WrappedPrograms(Scheduler& scheduler, std::function<void(Rank)> on_death)
      : on_death_(std::move(on_death)), poll_timer_(scheduler) {}

  void add_program(Rank rank, Program program);
  // The rank has finalized or exited.
  void remove_program(Rank rank) { programs_.erase(rank); }
  bool has_terminating_program(const IndexSet& ranks) const;

 private:
  void schedule_poll();
  void poll_programs();

  std::function<void(Rank)> on_death_;
  std::map<Rank, Program> programs_;
  Timer poll_timer_;
};

}  // namespace banyan
