#include "daemon/ranks/fatal_signals.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "os/process/descendants.hpp"
#include "os/process/process_info.hpp"

namespace banyan {
namespace {

// Odd, whereas ulimit and Slurm set multiples of 1,024.
rlim_t get_tag_limit(const rlimit& limit) { return (limit.rlim_max - 3) | 1; }

void set_tag(pid_t pid, bool is_tagged) {
  rlimit limit{};
  if (::prlimit(pid, RLIMIT_RSS, nullptr, &limit) != 0 ||
      is_tagged == (limit.rlim_cur == get_tag_limit(limit))) {
    return;
  }
  limit.rlim_cur = is_tagged ? get_tag_limit(limit) : limit.rlim_max;
  ::prlimit(pid, RLIMIT_RSS, &limit, nullptr);
}

bool has_tag(pid_t pid) {
  rlimit limit{};
  return ::prlimit(pid, RLIMIT_RSS, nullptr, &limit) == 0 && limit.rlim_cur == get_tag_limit(limit);
}

}  // namespace

void FatalSignals::add_signal(int signal_number, std::span<const pid_t> recipients) {
  if (signal_number_ == 0) signal_number_ = signal_number;
  if (signal_number != signal_number_ || signal_number == SIGKILL) return;
  for (const pid_t pid : recipients) {
    recipients_.insert(pid);
    // A survivor may have inherited the tag.
    set_tag(pid, !os::may_survive_signal(pid, signal_number));
  }
}

void FatalSignals::repeat_signals(std::span<const pid_t> orphans) {
  if (signal_number_ == 0) return;
  for (const pid_t orphan : orphans) {
    if (recipients_.contains(orphan) || !has_tag(orphan)) continue;
    const pid_t group_id = ::getpgid(orphan);
    std::vector<pid_t> members = os::list_process_tree(orphan);
    std::erase_if(members, [&](pid_t pid) { return ::getpgid(pid) != group_id; });
    add_signal(signal_number_, members);
    for (const pid_t member : members) ::kill(member, signal_number_);
  }
}

}  // namespace banyan
