#include "daemon/ranks/job_descendants.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <functional>

#include "daemon/ranks/output_filters.hpp"
#include "os/process/descendants.hpp"
#include "os/process/process_info.hpp"
#include "os/process/termination.hpp"

namespace banyan {
namespace {

template <typename Number>
std::optional<Number> read_number_variable(pid_t pid, std::string_view name) {
  const std::string text = os::read_process_variable(pid, name).value_or("");
  Number number = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), number).ec != std::errc()) {
    return std::nullopt;
  }
  return number;
}

// They include the ranks' stdout and stderr, whether those are pipes or pseudo-terminals.
std::set<ino_t> list_daemon_read_ends() {
  const pid_t pid = ::getpid();
  return os::list_open_pipes({&pid, 1}).read_ends;
}

bool is_job_control_signal(int signal_number) {
  return signal_number == SIGSTOP || signal_number == SIGCONT;
}

// The signal to a rank's group also reaches a process that has been forked meanwhile.
void send_job_control_signal(std::span<const os::Process* const> ranks, int signal_number,
                             const std::function<std::vector<pid_t>()>& list_orphans) {
  constexpr std::chrono::milliseconds kStopTimeout{500};
  std::vector<pid_t> pids;
  if (signal_number == SIGSTOP) {
    for (const os::Process* rank : ranks) pids.push_back(rank->get_pid());
    os::stop_process_trees(pids, kStopTimeout);
    os::stop_process_trees(list_orphans(), kStopTimeout);
  } else {
    for (const os::Process* rank : ranks) {
      os::continue_process_trees(os::list_children(rank->get_pid()));
    }
    os::continue_process_trees(list_orphans());
  }
  for (const os::Process* rank : ranks) rank->signal_group(signal_number);
}

}  // namespace

JobDescendants::JobDescendants(JobId job_id, std::shared_ptr<ActiveTags> active_tags)
    : job_id_(job_id), active_tags_(std::move(active_tags)) {
  while (!active_tags_->try_emplace(tag_, job_id).second) ++tag_;
  ::getrlimit(RLIMIT_LOCKS, &inherited_limit_);
}

void JobDescendants::add_tag(os::ProcessOptions& options) const {
  if (tag_ == 0) return;
  rlimit limit = inherited_limit_;
  limit.rlim_cur -= std::min(tag_, limit.rlim_cur);
  options.resource_limits.push_back({RLIMIT_LOCKS, limit});
}

bool JobDescendants::is_own_orphan(pid_t pid) const {
  if (active_tags_->size() == 1) return true;
  const auto limit = os::read_lock_limit(pid);
  if (!limit) return false;
  const rlim_t tag = inherited_limit_.rlim_cur - *limit;
  if (tag == 0 || !active_tags_->contains(tag)) {
    const auto job_id = read_number_variable<JobId>(pid, "BANYAN_JOB_ID");
    if (std::ranges::any_of(*active_tags_,
                            [&](const auto& entry) { return entry.second == job_id; })) {
      return job_id == job_id_;
    }
  }
  return tag == tag_;
}

// A process whose files are unreadable may be a filter, unless it has detached, as ssh-agent does.
bool JobDescendants::is_filter(std::span<const pid_t> members) const {
  return filters_.contains(members.front()) || is_orphaned_filter(members, input_pipes_) ||
         std::ranges::any_of(members, [this](pid_t member) {
           return find_group_state(member) && os::has_unreadable_files(member);
         });
}

std::optional<JobDescendants::GroupState> JobDescendants::find_group_state(pid_t pid) const {
  const auto entry = group_states_.find(::getpgid(pid));
  return entry == group_states_.end() ? std::nullopt : std::optional(entry->second);
}

// The ranks' trees are listed before the orphans, so a process whose parent exits meanwhile is
// found.
void JobDescendants::signal_processes(const std::vector<const os::Process*>& ranks,
                                      int signal_number, const std::set<pid_t>& spared_pids) {
  if (is_job_control_signal(signal_number)) {
    send_job_control_signal(ranks, signal_number, [this] { return list_orphans(); });
    return;
  }
  std::set<pid_t> pids;
  std::set<pid_t> filters = spared_pids;
  for (const os::Process* rank : ranks) {
    const std::vector<pid_t> members = os::list_process_tree(rank->get_pid());
    pids.insert(members.begin() + 1, members.end());
    if (members.size() > 1) {
      filters.merge(find_attached_filters(rank->get_pid(), signal_number, daemon_pipes_));
    }
  }
  for (const pid_t orphan : list_orphans()) {
    const std::vector<pid_t> members = os::list_process_tree(orphan);
    pids.insert(members.begin(), members.end());
    if (is_filter(members)) filters.insert(members.begin(), members.end());
    filters.merge(find_attached_filters(orphan, signal_number, daemon_pipes_));
  }
  // The kernel discards other signals during a core dump.
  if (signal_number == SIGKILL) {
    filters.merge(find_spared_core_dumps(std::vector(pids.begin(), pids.end())));
  }
  // A signal to a whole group also reaches a process that has been forked since.
  std::set<pid_t> groups_with_filters;
  for (const pid_t filter : filters) groups_with_filters.insert(::getpgid(filter));
  std::map<pid_t, std::vector<pid_t>> other_members;  // by group
  for (const pid_t pid : pids) {
    if (!filters.contains(pid)) other_members[::getpgid(pid)].push_back(pid);
  }
  for (const os::Process* rank : ranks) {
    std::vector<pid_t>& members = other_members[rank->get_pid()];
    if (!groups_with_filters.contains(rank->get_pid())) {
      members.push_back(rank->get_pid());
      signal_group(*rank, signal_number, members);
      continue;
    }
    if (!spared_pids.contains(rank->get_pid())) members.insert(members.begin(), rank->get_pid());
    if (is_ending_group(rank->get_pid())) fatal_signals_.add_signal(signal_number, members);
    for (const pid_t pid : members) ::kill(pid, signal_number);
  }
}

bool JobDescendants::is_ending_group(pid_t group_id) const {
  const auto entry = group_states_.find(group_id);
  return entry != group_states_.end() && entry->second == GroupState::kEnding;
}

void JobDescendants::signal_group(const os::Process& rank, int signal_number,
                                  std::span<const pid_t> members) {
  if (is_job_control_signal(signal_number)) {
    send_job_control_signal(std::array{&rank}, signal_number, [] { return std::vector<pid_t>(); });
    return;
  }
  if (is_ending_group(rank.get_pid())) fatal_signals_.add_signal(signal_number, members);
  rank.signal_group(signal_number);
}

void JobDescendants::record_other_groups(std::span<const pid_t> rank_pids, int signal_number) {
  ending_signal_number_ = signal_number;
  const auto is_in_rank_group = [this](pid_t pid) { return find_group_state(pid).has_value(); };
  for (const pid_t rank_pid : rank_pids) {
    std::vector<pid_t> members = os::list_process_tree(rank_pid);
    members.erase(members.begin());
    std::erase_if(members, is_in_rank_group);
    if (members.empty()) continue;
    const std::set<pid_t> filters = find_attached_filters(rank_pid, signal_number, daemon_pipes_);
    std::erase_if(members, [&](pid_t pid) { return filters.contains(pid); });
    unsignalled_pids_.insert(members.begin(), members.end());
  }
  for (const pid_t orphan : list_orphans()) {
    for (const pid_t member : os::list_process_tree(orphan)) {
      if (!is_in_rank_group(member)) background_group_ids_.insert(::getpgid(member));
    }
  }
}

void JobDescendants::send_missed_signals() {
  const std::vector<pid_t> orphans = list_orphans();
  for (const pid_t orphan : orphans) {
    if (!unsignalled_pids_.contains(orphan)) continue;
    const pid_t group_id = ::getpgid(orphan);
    const std::set<pid_t> filters =
        find_attached_filters(orphan, ending_signal_number_, daemon_pipes_);
    std::vector<pid_t> members = os::list_process_tree(orphan);
    std::erase_if(members,
                  [&](pid_t pid) { return ::getpgid(pid) != group_id || filters.contains(pid); });
    set_group_state(group_id, GroupState::kEnding);
    fatal_signals_.add_signal(ending_signal_number_, members);
    for (const pid_t member : members) {
      unsignalled_pids_.erase(member);
      ::kill(member, ending_signal_number_);
    }
  }
  fatal_signals_.repeat_signals(orphans);
}

std::set<std::string> JobDescendants::signal_background_writers(int signal_number) const {
  const auto lacks_signal = [this](pid_t pid) {
    const std::optional<GroupState> state = find_group_state(pid);
    return state ? *state == GroupState::kNotEnded : background_group_ids_.contains(::getpgid(pid));
  };
  std::set<std::string> names;
  if (std::ranges::none_of(list_orphans(), lacks_signal)) return names;
  std::vector<pid_t> recipients;
  for (const pid_t writer : list_background_writers()) {
    if (!lacks_signal(writer)) continue;
    names.insert(os::read_process_name(writer));
    const std::set<pid_t> filters = find_attached_filters(writer, signal_number, daemon_pipes_);
    for (const pid_t member : os::list_process_tree(writer)) {
      if (lacks_signal(member) && !filters.contains(member)) recipients.push_back(member);
    }
  }
  for (const pid_t pid : recipients) ::kill(pid, signal_number);
  return names;
}

std::vector<pid_t> JobDescendants::list_orphans() const {
  std::vector<pid_t> orphans = os::list_live_orphans();
  std::erase_if(orphans, [this](pid_t pid) { return !is_own_orphan(pid); });
  return orphans;
}

std::set<std::string> JobDescendants::read_orphan_names() const {
  std::set<std::string> names;
  for (const pid_t pid : list_orphans()) names.insert(os::read_process_name(pid));
  return names;
}

bool JobDescendants::has_ending_orphan() const {
  return std::ranges::any_of(list_orphans(), [this](pid_t pid) {
    return find_group_state(pid) == GroupState::kEnding && !os::is_process_terminating(pid) &&
           !is_filter(os::list_process_tree(pid));
  });
}

bool JobDescendants::has_output_holder() {
  if (!output_pipes_) output_pipes_ = list_daemon_read_ends();
  return std::ranges::any_of(list_orphans(), [this](pid_t pid) {
    const std::vector<pid_t> members = os::list_process_tree(pid);
    return has_pipe_writer(members, *output_pipes_) ||
           std::ranges::any_of(members, os::has_unreadable_files);
  });
}

std::vector<pid_t> JobDescendants::list_background_writers() const {
  std::vector<pid_t> orphans = list_orphans();
  if (orphans.empty()) return orphans;
  std::set<ino_t> pipes = list_daemon_read_ends();
  std::erase_if(orphans, [&](pid_t pid) {
    const std::vector<pid_t> members = os::list_process_tree(pid);
    if (!is_filter(members)) return false;
    pipes.merge(os::list_open_pipes(members).read_ends);
    return true;
  });
  std::erase_if(orphans,
                [&](pid_t pid) { return !has_pipe_writer(os::list_process_tree(pid), pipes); });
  return orphans;
}

std::set<pid_t> JobDescendants::find_spared_core_dumps(std::span<const pid_t> pids) const {
  std::set<pid_t> dumping_pids;
  for (const pid_t pid : pids) {
    if (spares_core_dumps_ && os::is_dumping_core(pid)) dumping_pids.insert(pid);
  }
  return dumping_pids;
}

JobDescendants::Survivors JobDescendants::kill_orphans(bool spares_ending_groups) {
  Survivors survivors;
  std::set<pid_t> filters;
  os::kill_orphans([&](pid_t pid) {
    if (filters.contains(pid) || !is_own_orphan(pid)) return false;
    const std::vector<pid_t> members = os::list_process_tree(pid);
    if (is_filter(members)) {
      filters.insert(pid);
      return false;
    }
    const auto is_ending = [this](pid_t member) {
      return find_group_state(member) == GroupState::kEnding;
    };
    if (spares_ending_groups && std::ranges::any_of(members, is_ending)) {
      survivors.has_ending_process = true;
      return false;
    }
    if (const std::set<pid_t> dumping_pids = find_spared_core_dumps(members);
        !dumping_pids.empty()) {
      survivors.has_ending_process = true;
      // Its children become orphans, which the next call handles.
      if (!dumping_pids.contains(pid)) ::kill(pid, SIGKILL);
      return false;
    }
    // The members of a killed group die with their rank.
    if (find_group_state(pid) != GroupState::kKilled && may_write_output(members)) {
      survivors.killed_writer_names.insert(os::read_process_name(pid));
    }
    // These become orphans, and finish once their input ends.
    const std::set<pid_t> attached_filters = find_attached_filters(pid, SIGKILL, daemon_pipes_);
    if (attached_filters.empty()) return true;
    for (const pid_t member : members) {
      if (!attached_filters.contains(member)) ::kill(member, SIGKILL);
    }
    filters.insert(attached_filters.begin(), attached_filters.end());
    return false;
  });
  filters_ = std::move(filters);
  if (filters_.empty()) return survivors;
  const pid_t pid = *filters_.begin();
  survivors.filter = {os::read_process_name(pid), read_number_variable<Rank>(pid, "BANYAN_RANK")};
  return survivors;
}

size_t JobDescendants::kill_all() const {
  return os::kill_orphans([this](pid_t pid) { return is_own_orphan(pid); });
}

}  // namespace banyan
