#include "os/process/process_info.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/major.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <sstream>
#include <vector>

#include "os/io/io.hpp"

namespace banyan::os {
namespace {

struct OpenFile {
  bool is_terminal_master() const {
    constexpr uint32_t kMultiplexerMinor = 2;
    return S_ISCHR(status.stx_mode) && status.stx_rdev_major == TTYAUX_MAJOR &&
           status.stx_rdev_minor == kMultiplexerMinor;
  }
  bool is_terminal_slave() const {
    return S_ISCHR(status.stx_mode) && status.stx_rdev_major == UNIX98_PTY_SLAVE_MAJOR;
  }

  int descriptor = -1;
  bool is_readable = false;
  bool is_writable = false;
  struct statx status {};
};

std::optional<OpenFile> find_open_file(pid_t pid, int descriptor) {
  const std::string link = fmt::format("/proc/{}/fd/{}", pid, descriptor);
  struct statx status {};
  struct stat access {};  // the link's permissions are the descriptor's access mode
  if (::statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) != 0 ||
      ::lstat(link.c_str(), &access) != 0) {
    return std::nullopt;
  }
  return OpenFile{descriptor, (access.st_mode & S_IRUSR) != 0, (access.st_mode & S_IWUSR) != 0,
                  status};
}

std::vector<OpenFile> list_open_files(pid_t pid) {
  std::vector<OpenFile> files;
  std::error_code error;
  for (std::filesystem::directory_iterator link(fmt::format("/proc/{}/fd", pid), error), end;
       !error && link != end; link.increment(error)) {
    if (const auto file = find_open_file(pid, std::stoi(link->path().filename()))) {
      files.push_back(*file);
    }
  }
  return files;
}

// Pipes have inode numbers from 1 upwards, so terminals are numbered from the maximum downwards.
ino_t get_terminal_pipe(ino_t terminal_index, bool is_read_by_master) {
  return ~((2 * terminal_index) + (is_read_by_master ? 1 : 0));
}

void add_terminal_master(pid_t pid, int descriptor, OpenPipes& pipes) {
  constexpr std::string_view kLabel = "tty-index:";
  const std::string info = read_proc_file(fmt::format("/proc/{}/fdinfo/{}", pid, descriptor));
  const size_t offset = info.find(kLabel);
  if (offset == std::string::npos) return;
  const ino_t index = std::stoul(info.substr(offset + kLabel.size()));
  pipes.read_ends.insert(get_terminal_pipe(index, /*is_read_by_master=*/true));
  pipes.write_ends.insert(get_terminal_pipe(index, /*is_read_by_master=*/false));
}

void add_open_file(pid_t pid, const OpenFile& file, OpenPipes& pipes) {
  const bool is_stdin = file.descriptor == STDIN_FILENO;
  if (S_ISFIFO(file.status.stx_mode)) {
    (file.is_writable ? pipes.write_ends : pipes.read_ends).insert(file.status.stx_ino);
  } else if (S_ISSOCK(file.status.stx_mode) && is_stdin) {
    pipes.read_ends.insert(file.status.stx_ino);
  } else if (file.is_terminal_master()) {
    add_terminal_master(pid, file.descriptor, pipes);
  } else if (file.is_terminal_slave()) {
    const ino_t index = file.status.stx_rdev_minor;
    pipes.write_ends.insert(get_terminal_pipe(index, /*is_read_by_master=*/true));
    if (is_stdin) pipes.read_ends.insert(get_terminal_pipe(index, /*is_read_by_master=*/false));
  }
}

ProcessState parse_state(std::string_view line) {
  constexpr int kNameField = 2;
  // With their numbers in proc(5).
  constexpr auto kFields = std::to_array<std::pair<int, uint64_t ProcessState::*>>(
      {{4, &ProcessState::parent_pid},
       {9, &ProcessState::flags},
       {20, &ProcessState::thread_count},
       {22, &ProcessState::start_time},
       {24, &ProcessState::resident_page_count},
       {31, &ProcessState::pending_signals},
       {52, &ProcessState::wait_status}});
  ProcessState state;
  size_t offset = line.rfind(')');  // the name may contain any character
  if (offset == std::string_view::npos || offset + 2 >= line.size()) return state;
  state.letter = line[offset + 2];
  int number = kNameField;
  for (const auto& [field_number, member] : kFields) {
    for (; number < field_number; ++number) {
      offset = line.find(' ', offset + 1);
      if (offset == std::string_view::npos) return state;
    }
    std::from_chars(line.data() + offset + 1, line.data() + line.size(), state.*member);
  }
  return state;
}

bool is_in_signal_mask(pid_t pid, std::string_view label, int signal_number) {
  const std::string status = read_proc_file(fmt::format("/proc/{}/status", pid));
  const size_t offset = status.find(label);
  if (offset == std::string::npos) return false;
  uint64_t mask = 0;
  std::istringstream(status.substr(offset + label.size())) >> std::hex >> mask;
  return ((mask >> (signal_number - 1)) & 1U) != 0;
}

bool has_signalfd(pid_t pid) {
  return std::ranges::any_of(list_open_files(pid), [=](const OpenFile& file) {
    return read_proc_file(fmt::format("/proc/{}/fdinfo/{}", pid, file.descriptor))
               .find("\nsigmask:") != std::string::npos;
  });
}

// Another thread or a signalfd could consume a blocked signal.
bool is_signal_deferred(pid_t pid, int signal_number) {
  return is_in_signal_mask(pid, "\nSigBlk:", signal_number) &&
         is_in_signal_mask(pid, "\nSigBlk:", SIGCHLD) &&
         read_proc_file(fmt::format("/proc/{}/status", pid)).find("\nThreads:\t1\n") !=
             std::string::npos &&
         !has_unreadable_files(pid) && !has_signalfd(pid);
}

}  // namespace

bool may_read_from_signalfd(pid_t pid, int signal_number) {
  return is_in_signal_mask(pid, "\nSigBlk:", signal_number) && has_signalfd(pid);
}

std::string read_process_name(pid_t pid) {
  const std::string line = read_proc_file(fmt::format("/proc/{}/comm", pid));
  return line.substr(0, line.find('\n'));
}

ProcessState read_process_state(pid_t pid) {
  return parse_state(read_proc_file(fmt::format("/proc/{}/stat", pid)));
}

ProcessState read_thread_state(pid_t pid, pid_t thread_id) {
  return parse_state(read_proc_file(fmt::format("/proc/{}/task/{}/stat", pid, thread_id)));
}

std::vector<pid_t> list_threads(pid_t pid) {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end;
       !error && thread != end; thread.increment(error)) {
    thread_ids.push_back(std::stoi(thread->path().filename()));
  }
  return thread_ids;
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

bool has_input_ended(pid_t pid) {
  const FileDescriptor pipe(::open(fmt::format("/proc/{}/fd/0", pid).c_str(),
                                   O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  pollfd request{pipe.get(), POLLIN, 0};
  return ::poll(&request, 1, 0) > 0 && (request.revents & POLLHUP) != 0;
}

bool has_signal_handler(pid_t pid, int signal_number) {
  return is_in_signal_mask(pid, "\nSigCgt:", signal_number);
}

// The kernel unblocks a thread's signals while it waits for them.
bool may_await_signal(pid_t pid, int signal_number) {
  return is_in_signal_mask(pid, "\nSigBlk:", signal_number) ||
         read_proc_file(fmt::format("/proc/{}/wchan", pid)).find("sigtimedwait") !=
             std::string::npos;
}

bool may_survive_signal(pid_t pid, int signal_number) {
  return has_signal_handler(pid, signal_number) ||
         is_in_signal_mask(pid, "\nSigIgn:", signal_number) ||
         (may_await_signal(pid, signal_number) && !is_signal_deferred(pid, signal_number));
}

std::optional<rlim_t> read_lock_limit(pid_t pid) {
  constexpr std::string_view kLabel = "Max file locks";
  const std::string limits = read_proc_file(fmt::format("/proc/{}/limits", pid));
  const size_t offset = limits.find(kLabel);
  if (offset == std::string::npos) return std::nullopt;
  std::istringstream fields(limits.substr(offset + kLabel.size()));
  rlim_t limit = 0;
  return fields >> limit ? limit : RLIM_INFINITY;  // "unlimited"
}

OpenPipes list_open_pipes(std::span<const pid_t> pids) {
  OpenPipes pipes;
  for (const pid_t pid : pids) {
    for (const OpenFile& file : list_open_files(pid)) add_open_file(pid, file, pipes);
  }
  return pipes;
}

// During `function > file`, a shell saves its streams in the lowest free descriptors from 10.
// Higher descriptors, and those of other programs, are often the input of a coprocess or worker.
std::vector<int> list_output_descriptors(pid_t pid) {
  constexpr int kFirstSavedDescriptor = 10;
  constexpr int kLastSavedDescriptor = 31;
  constexpr auto kShellNames = std::to_array<std::string_view>(
      {"bash", "busybox", "dash", "ksh", "ksh93", "mksh", "sh", "zsh"});
  std::vector<int> descriptors{STDOUT_FILENO, STDERR_FILENO};
  std::error_code error;
  const std::string name =
      std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), error).filename();
  // The name of a replaced executable ends with " (deleted)".
  if (std::ranges::count(kShellNames, name.substr(0, name.find(' '))) == 0) return descriptors;
  for (int descriptor = kFirstSavedDescriptor; descriptor <= kLastSavedDescriptor; ++descriptor) {
    descriptors.push_back(descriptor);
  }
  return descriptors;
}

std::set<ino_t> list_output_pipes(pid_t pid) {
  OpenPipes pipes;
  for (const int descriptor : list_output_descriptors(pid)) {
    if (const auto file = find_open_file(pid, descriptor)) add_open_file(pid, *file, pipes);
  }
  return pipes.write_ends;
}

std::optional<ino_t> find_anonymous_pipe(pid_t pid, int descriptor) {
  constexpr std::string_view kPrefix = "pipe:[";
  std::error_code error;
  const std::string target =
      std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", pid, descriptor), error);
  if (!target.starts_with(kPrefix)) return std::nullopt;
  return std::stoul(target.substr(kPrefix.size()));
}

// The links of /proc/PID have one access check. An exiting process, which has no memory, fails it
// too.
bool has_unreadable_files(pid_t pid) {
  char character = 0;
  return ::readlink(fmt::format("/proc/{}/cwd", pid).c_str(), &character, 1) < 0 &&
         errno == EACCES && read_process_state(pid).resident_page_count > 0;
}

bool is_stdin_closed(pid_t pid) {
  const auto file = find_open_file(pid, STDIN_FILENO);
  return !file || (S_ISREG(file->status.stx_mode) && file->is_writable);
}

bool has_output_file(pid_t pid) {
  return std::ranges::any_of(list_open_files(pid), [](const OpenFile& file) {
    return S_ISREG(file.status.stx_mode) && file.descriptor != STDERR_FILENO &&
           (file.descriptor == STDOUT_FILENO || (file.is_writable && !file.is_readable));
  });
}

bool has_output_stream(pid_t pid) {
  const auto file = find_open_file(pid, STDOUT_FILENO);
  return file && (S_ISFIFO(file->status.stx_mode) || S_ISSOCK(file->status.stx_mode) ||
                  file->is_terminal_slave());
}

}  // namespace banyan::os
