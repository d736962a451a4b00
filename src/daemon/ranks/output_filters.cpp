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

std::set<pid_t> find_attached_filters(pid_t rank_pid) {
  struct Parent {
    pid_t pid;
    std::set<ino_t> output_pipes;  // of its ancestors
  };
  std::set<pid_t> filters;
  for (std::vector<Parent> parents{{rank_pid}}; !parents.empty();) {
    Parent parent = std::move(parents.back());
    parents.pop_back();
    const std::vector<pid_t> children = os::list_children(parent.pid);
    if (children.empty()) continue;
    parent.output_pipes.merge(os::list_output_pipes(parent.pid));
    for (const pid_t child : children) {
      const os::OpenPipes pipes = os::list_open_pipes({&child, 1});
      if (std::ranges::any_of(pipes.read_ends, [&](ino_t pipe) {
            return parent.output_pipes.contains(pipe) && !pipes.write_ends.contains(pipe);
          })) {
        const std::vector<pid_t> members = os::list_process_tree(child);
        filters.insert(members.begin(), members.end());
      } else {
        parents.push_back({child, parent.output_pipes});
      }
    }
  }
  return filters;
}

}  // namespace banyan
