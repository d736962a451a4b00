#include "daemon/ranks/fatal_signals.hpp"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "os/process/descendants.hpp"
#include "os/process/process_info.hpp"

namespace banyan {
namespace {

bool is_fatal_signal(int signal_number, std::span<const pid_t> recipients) {
  return std::ranges::none_of(
      recipients, [=](pid_t pid) { return os::may_survive_signal(pid, signal_number); });
}

}  // namespace

void FatalSignals::add_signal(pid_t group_id, int signal_number,
                              std::span<const pid_t> recipients) {
  if (!is_fatal_signal(signal_number, recipients)) return;
  signals_.try_emplace(group_id, Signal{signal_number, {recipients.begin(), recipients.end()}});
}

void FatalSignals::repeat_signals(std::span<const pid_t> orphans) {
  for (const pid_t orphan : orphans) {
    const auto entry = signals_.find(::getpgid(orphan));
    if (entry == signals_.end() || entry->second.recipients.contains(orphan)) continue;
    const int signal_number = entry->second.number;
    std::vector<pid_t> members = os::list_process_tree(orphan);
    std::erase_if(members, [&](pid_t pid) { return ::getpgid(pid) != entry->first; });
    entry->second.recipients.insert(members.begin(), members.end());
    if (!is_fatal_signal(signal_number, members)) signals_.erase(entry);
    for (const pid_t member : members) ::kill(member, signal_number);
  }
}

}  // namespace banyan
