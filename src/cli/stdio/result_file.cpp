#include "cli/stdio/result_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "cli/stdio/termination_signals.hpp"
#include "cli/text/usage_error.hpp"
#include "core/coordinator/job_coordinator.hpp"
#include "os/io/io.hpp"
#include "os/io/protected_files.hpp"

namespace banyan::cli {
namespace {

constexpr std::chrono::milliseconds kReaderPollInterval{10};

os::FileDescriptor open_fifo(const std::string& path, const TimeLimit& time_limit) {
  const auto make_error = [&](int exit_status, std::string_view cause) {
    return ProgramError(exit_status, fmt::format("{}: the FIFO {} has no reader", cause, path));
  };
  while (true) {
    os::FileDescriptor file(::open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
    if (file || errno != ENXIO) return file;
    if (time_limit.has_expired()) throw make_error(kTimeLimitStatus, kTimeLimitReason);
    if (const int signal_number = wait_for_termination_signal(kReaderPollInterval)) {
      throw make_error(kSignalStatusBase + signal_number, describe_termination(signal_number));
    }
  }
}

}  // namespace

os::FileDescriptor open_result_file(const std::string& path, const TimeLimit& time_limit) {
  if (std::error_code error; std::filesystem::is_fifo(path, error)) {
    return open_fifo(path, time_limit);
  }
  if (const auto description = os::describe_protected_file(path)) {
    throw UsageError("writing {} would overwrite {}", path, *description);
  }
  os::FileDescriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, DEFFILEMODE));
  if (!file) return file;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (os::is_same_regular_file(file.get(), stream)) {
      return os::FileDescriptor(::fcntl(stream, F_DUPFD_CLOEXEC, 0));
    }
  }
  return file;
}

bool is_standard_stream(int descriptor) {
  return os::is_same_regular_file(descriptor, STDOUT_FILENO) ||
         os::is_same_regular_file(descriptor, STDERR_FILENO);
}

bool truncate_result_file(int descriptor) {
  // EINVAL: it is no regular file.
  return is_standard_stream(descriptor) || ::ftruncate(descriptor, 0) == 0 || errno == EINVAL;
}

}  // namespace banyan::cli
