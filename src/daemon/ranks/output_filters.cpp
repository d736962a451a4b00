#include "daemon/ranks/output_filters.hpp"

#include <algorithm>
#include <vector>

#include "os/process/descendants.hpp"
#include "os/process/process_info.hpp"

namespace banyan {

// A pipe that the orphan's own processes write does not carry a rank's output. A filter may close
// stdin before it writes, whereas a background process keeps the rank's stdin or /dev/null.
bool is_orphaned_filter(std::span<const pid_t> members, ino_t input_pipe) {
  os::OpenPipes pipes = os::list_open_pipes(members);
  pipes.write_ends.insert(input_pipe);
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

std::set<pid_t> find_attached_filters(pid_t root_pid, int signal_number) {
  const auto has_handler = [=](pid_t pid) { return os::has_signal_handler(pid, signal_number); };
  std::set<ino_t> output_pipes;
  std::set<ino_t> surviving_pipes;  // those whose writer handles the signal
  for (const pid_t pid : os::list_process_tree(root_pid)) {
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
    for (const pid_t child : os::list_children(parent.pid)) {
      os::OpenPipes pipes = os::list_open_pipes({&child, 1});
      const auto is_filtered = [&](ino_t pipe) {
        if (!output_pipes.contains(pipe) || pipes.write_ends.contains(pipe)) return false;
        return parent.write_ends.contains(pipe) ||
               (surviving_pipes.contains(pipe) &&
                std::ranges::none_of(os::list_process_tree(child), has_handler));
      };
      if (std::ranges::any_of(pipes.read_ends, is_filtered)) {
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
