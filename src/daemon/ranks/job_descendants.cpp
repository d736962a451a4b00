#include "daemon/ranks/job_descendants.hpp"

#include <algorithm>
#include <charconv>

#include "os/process/descendants.hpp"
#include "os/process/process_info.hpp"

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

}  // namespace

JobDescendants::JobDescendants(JobId job_id, std::shared_ptr<ActiveTags> active_tags)
    : job_id_(job_id), active_tags_(std::move(active_tags)) {
  while (!active_tags_->insert(tag_).second) ++tag_;
  ::getrlimit(RLIMIT_LOCKS, &tagged_limit_);
  tagged_limit_.rlim_cur -= std::min(tag_, tagged_limit_.rlim_cur);
}

void JobDescendants::add_tag(os::ProcessOptions& options) const {
  if (tag_ != 0) options.resource_limits.push_back({RLIMIT_LOCKS, tagged_limit_});
}

bool JobDescendants::is_own_orphan(pid_t pid) const {
  if (active_tags_->size() == 1) return true;
  if (const auto job_id = read_number_variable<JobId>(pid, "BANYAN_JOB_ID")) {
    return job_id == job_id_;
  }
  rlimit limit{};
  return ::prlimit(pid, RLIMIT_LOCKS, nullptr, &limit) == 0 &&
         limit.rlim_cur == tagged_limit_.rlim_cur;
}

// A pipe that the orphan's own processes write does not carry a rank's output. A filter may close
// stdin before it writes, whereas a background process keeps the rank's stdin or /dev/null.
bool JobDescendants::is_filter(pid_t pid) const {
  const std::vector<pid_t> members = os::list_process_tree(pid);
  os::OpenPipes pipes = os::list_open_pipes(members);
  pipes.write_ends.insert(input_pipe_);
  return !std::ranges::includes(pipes.write_ends, pipes.read_ends) ||
         std::ranges::any_of(members, [](pid_t member) {
           return os::is_stdin_closed(member) &&
                  (os::has_output_stream(member) || os::has_output_file(member));
         });
}

std::vector<pid_t> JobDescendants::list_orphans() const {
  std::vector<pid_t> orphans = os::list_live_orphans();
  std::erase_if(orphans, [this](pid_t pid) { return !is_own_orphan(pid); });
  return orphans;
}

std::optional<JobDescendants::Filter> JobDescendants::kill_all_but_filters() {
  std::set<pid_t> filters;
  os::kill_orphans([&](pid_t pid) {
    if (!is_own_orphan(pid)) return false;
    if (!filters_.contains(pid) && !filters.contains(pid) && !is_filter(pid)) return true;
    filters.insert(pid);
    return false;
  });
  filters_ = std::move(filters);
  if (filters_.empty()) return std::nullopt;
  const pid_t pid = *filters_.begin();
  return Filter{os::read_process_name(pid), read_number_variable<Rank>(pid, "BANYAN_RANK")};
}

size_t JobDescendants::kill_all() const {
  return os::kill_orphans([this](pid_t pid) { return is_own_orphan(pid); });
}

}  // namespace banyan
