#include "daemon/ranks/output_filters.hpp"

#include <unistd.h>

#include <algorithm>
#include <vector>

#include "os/process/descendants.hpp"
#include "os/process/process_info.hpp"

namespace banyan {
namespace {

// A process whose files are unreadable is taken for the reader of its parent's output pipe if no
// other process reads that. A filter starts before the programs that write to it, so only as many
// processes as there are such pipes are considered, in the order of `members`.
std::set<pid_t> find_unreadable_filters(std::span<const pid_t> members,
                                        const std::set<ino_t>& daemon_pipes) {
  std::vector<pid_t> candidates;
  std::ranges::copy_if(members.subspan(1), std::back_inserter(candidates),
                       os::has_unreadable_files);
  if (candidates.empty()) return {};
  const std::set<ino_t> read_ends = os::list_open_pipes(members).read_ends;
  std::set<ino_t> unread_pipes;
  std::set<pid_t> filters;
  for (const pid_t member : members) {
    for (const int descriptor : os::list_output_descriptors(member)) {
      const auto pipe = os::find_anonymous_pipe(member, descriptor);
      if (!pipe || read_ends.contains(*pipe) || daemon_pipes.contains(*pipe)) continue;
      unread_pipes.insert(*pipe);
      for (const pid_t child : os::list_children(member)) filters.insert(child);
    }
  }
  candidates.resize(std::min(candidates.size(), unread_pipes.size()));
  std::erase_if(filters, [&](pid_t pid) { return std::ranges::count(candidates, pid) == 0; });
  return filters;
}

// Whether a command outside the pipeline of siblings.front() has started after it.
bool has_later_command(std::span<const pid_t> siblings) {
  if (siblings.size() < 2) return false;
  const auto pipe = os::find_anonymous_pipe(siblings[0], STDOUT_FILENO);
  return !pipe || pipe != os::find_anonymous_pipe(siblings[1], STDIN_FILENO);
}

}  // namespace

// A pipe that the orphan's own processes write does not carry a rank's output. A filter may close
// stdin before it writes, whereas a background process keeps the rank's stdin or /dev/null.
bool is_orphaned_filter(std::span<const pid_t> members, const std::set<ino_t>& input_pipes) {
  os::OpenPipes pipes = os::list_open_pipes(members);
  std::erase_if(pipes.read_ends, [&](ino_t pipe) { return input_pipes.contains(pipe); });
  return !std::ranges::includes(pipes.write_ends, pipes.read_ends) ||
         std::ranges::any_of(members, [](pid_t member) {
           return os::is_stdin_closed(member) &&
                  (os::has_output_stream(member) || os::has_output_file(member));
         });
}

bool may_write_output(std::span<const pid_t> members) {
  const os::OpenPipes pipes = os::list_open_pipes(members);
  return !std::ranges::includes(pipes.read_ends, pipes.write_ends) ||
         std::ranges::any_of(members, os::has_output_file) ||
         std::ranges::any_of(members, os::has_unreadable_files);
}

bool has_pipe_writer(std::span<const pid_t> members, const std::set<ino_t>& pipes) {
  return std::ranges::any_of(members, [&](pid_t member) {
    // After the exit of a main thread, only the other threads list the descriptors.
    std::vector<pid_t> thread_ids = os::list_threads(member);
    if (thread_ids.size() > 2) thread_ids.erase(thread_ids.begin() + 1, thread_ids.end() - 1);
    return std::ranges::any_of(os::list_open_pipes(thread_ids).write_ends,
                               [&](ino_t pipe) { return pipes.contains(pipe); });
  });
}

std::set<pid_t> find_attached_filters(pid_t root_pid, int signal_number,
                                      const std::set<ino_t>& daemon_pipes) {
  const auto has_handler = [=](pid_t pid) { return os::has_signal_handler(pid, signal_number); };
  const std::vector<pid_t> pids = os::list_process_tree(root_pid);
  const std::set<pid_t> unreadable_filters = find_unreadable_filters(pids, daemon_pipes);
  const std::set<ino_t> write_ends = os::list_open_pipes(pids).write_ends;
  std::set<ino_t> output_pipes;
  std::set<ino_t> surviving_pipes;  // those whose writer handles the signal
  for (const pid_t pid : pids) {
    std::set<ino_t> pipes = os::list_output_pipes(pid);
    if (has_handler(pid)) surviving_pipes.insert(pipes.begin(), pipes.end());
    output_pipes.merge(pipes);
  }
  struct Parent {
    pid_t pid;
    std::set<ino_t> write_ends;  // its own and its ancestors'
  };
  std::set<pid_t> filters;
  std::vector<Parent> parents{{root_pid, os::list_open_pipes({&root_pid, 1}).write_ends}};
  while (!parents.empty()) {
    const Parent parent = std::move(parents.back());
    parents.pop_back();
    const std::vector<pid_t> children = os::list_children(parent.pid);
    for (std::span siblings(children); !siblings.empty(); siblings = siblings.subspan(1)) {
      const pid_t child = siblings.front();
      os::OpenPipes pipes = os::list_open_pipes({&child, 1});
      const auto lacks_handler = [&] {
        return std::ranges::none_of(os::list_process_tree(child), [&](pid_t pid) {
          return has_handler(pid) || os::may_await_signal(pid, signal_number);
        });
      };
      const auto is_filtered = [&](ino_t pipe) {
        if (!output_pipes.contains(pipe) || pipes.write_ends.contains(pipe)) return false;
        return parent.write_ends.contains(pipe) ||
               (surviving_pipes.contains(pipe) && lacks_handler());
      };
      // The writer is unreadable, or has finished. The latter also holds in `model <<EOF`.
      const auto is_filter_without_writer = [&] {
        const auto pipe = os::find_anonymous_pipe(child, STDIN_FILENO);
        if (!pipe || write_ends.contains(*pipe) || daemon_pipes.contains(*pipe) ||
            pipe == os::find_anonymous_pipe(parent.pid, STDIN_FILENO)) {
          return false;
        }
        return (os::has_unreadable_files(parent.pid) && !os::has_input_ended(child)) ||
               (has_later_command(siblings) && lacks_handler());
      };
      if (std::ranges::any_of(pipes.read_ends, is_filtered) || is_filter_without_writer() ||
          unreadable_filters.contains(child)) {
        const std::vector<pid_t> members = os::list_process_tree(child);
        filters.insert(members.begin(), members.end());
        // The next command of its pipeline is a later child.
        surviving_pipes.merge(os::list_output_pipes(child));
      } else {
        pipes.write_ends.insert(parent.write_ends.begin(), parent.write_ends.end());
        parents.push_back({child, std::move(pipes.write_ends)});
      }
    }
  }
  return filters;
}

}  // namespace banyan
