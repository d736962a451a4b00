#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace banyan::cli {

// Invalid input from the user. The command prints the message and exits with kUsageErrorStatus.
class UsageError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit UsageError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

// The launcher cannot use the job's program or one of its files. The command prints the message.
struct ProgramError : std::runtime_error {
  ProgramError(int exit_status, const std::string& message)
      : std::runtime_error(message), exit_status(exit_status) {}

  int exit_status;
};

}  // namespace banyan::cli
