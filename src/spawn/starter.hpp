#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "wire/frame.hpp"
#include "wire/launch_generated.h"

namespace banyan::spawn {

// One process that starts a daemon: `banyan daemon` itself, or an ssh that runs it. Its stdin holds
// the ticket, its stdout is /dev/null and its stderr is collected. It is killed if the caller dies.
class Starter {
 public:
  // `failure` is one line with the status and the end of stderr, or empty for exit status 0.
  // Without a LineHandler, it is also a failure if no process reads the ticket.
  using Completion = std::function<void(const std::string& failure)>;
  using LineHandler = std::function<void(std::string_view line)>;

  // on_exit never runs inline or after destruction, and may destroy the Starter.
  Starter(asio::io_context& context, std::vector<std::string> command, const wire::TicketT& ticket,
          Completion on_exit);
  // With `input` in place of a ticket, and `environment` in place of the caller's. on_stderr_line
  // may be empty, and must not destroy the Starter.
  Starter(asio::io_context& context, std::vector<std::string> command,
          std::vector<std::string> environment, const Frame& input, Completion on_exit,
          LineHandler on_stderr_line, bool is_detachable = false);
  Starter(const Starter&) = delete;
  Starter& operator=(const Starter&) = delete;
  // Kills the process group, unless the process has exited or is detached.
  ~Starter();

  // Needs `is_detachable`. From now on neither the destructor nor the caller's death kills the
  // process.
  void detach_process();
  // Needs `is_detachable`. Kills the process at once, and never the rest of its group.
  void kill_group_leader();
  // Whether the caller's death kills the whole group, as by default, or only the process.
  void set_group_killed_at_death(bool is_group_killed);

 private:
  class State;

  std::shared_ptr<State> state_;
};

}  // namespace banyan::spawn
