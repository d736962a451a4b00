#include "os/process/process_info.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <sstream>

#include "os/io/io.hpp"

namespace banyan::os {
namespace {

void add_descriptor(const std::filesystem::path& link, OpenPipes& pipes) {
  struct statx file {};
  struct stat access {};  // the link's permissions are the descriptor's access mode
  if (::statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file) != 0 ||
      ::lstat(link.c_str(), &access) != 0) {
    return;
  }
  if (S_ISSOCK(file.stx_mode) && link.filename() == "0") pipes.read_ends.insert(file.stx_ino);
  if (!S_ISFIFO(file.stx_mode)) return;
  ((access.st_mode & S_IWUSR) != 0 ? pipes.write_ends : pipes.read_ends).insert(file.stx_ino);
}

}  // namespace

std::string read_process_name(pid_t pid) {
  const std::string line = read_proc_file(fmt::format("/proc/{}/comm", pid));
  return line.substr(0, line.find('\n'));
}

ProcessState read_process_state(pid_t pid) {
  constexpr int kFieldsBetweenStateAndResidentSize = 20;
  const std::string line = read_proc_file(fmt::format("/proc/{}/stat", pid));
  // The name before it may contain any character.
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  ProcessState state;
  fields >> state.letter;
  std::string skipped;
  for (int index = 0; index < kFieldsBetweenStateAndResidentSize; ++index) fields >> skipped;
  fields >> state.resident_page_count;
  return state;
}

bool is_waiting_for_child(pid_t pid) {
  const std::string function = read_proc_file(fmt::format("/proc/{}/wchan", pid));
  return function.starts_with("do_wait") || function.find("sigsuspend") != std::string::npos;
}

std::optional<std::string> read_process_variable(pid_t pid, std::string_view name) {
  const std::string environment = '\0' + read_proc_file(fmt::format("/proc/{}/environ", pid));
  const std::string prefix = '\0' + std::string(name) + '=';
  const size_t offset = environment.find(prefix);
  if (offset == std::string::npos) return std::nullopt;
  return environment.c_str() + offset + prefix.size();
}

OpenPipes list_open_pipes(std::span<const pid_t> pids) {
  OpenPipes pipes;
  for (const pid_t pid : pids) {
    std::error_code error;
    for (std::filesystem::directory_iterator link(fmt::format("/proc/{}/fd", pid), error), end;
         !error && link != end; link.increment(error)) {
      add_descriptor(link->path(), pipes);
    }
  }
  return pipes;
}

bool is_stdout_regular_file(pid_t pid) {
  const std::string link = fmt::format("/proc/{}/fd/{}", pid, STDOUT_FILENO);
  struct statx file {};
  return ::statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &file) == 0 &&
         S_ISREG(file.stx_mode);
}

}  // namespace banyan::os
