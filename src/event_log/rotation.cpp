#include "event_log/rotation.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <sstream>
#include <vector>

#include "event_log/event_line.hpp"
#include "os/io/log_file.hpp"

namespace banyan {
namespace {

constexpr size_t kRotationSizeBytes = size_t{4} << 20;
// A process with a tiny limit on file size must not discard the lines that others have appended.
constexpr size_t kMinRotationSizeBytes = size_t{256} << 10;
// Holds the submissions of a full queue, with messages of kMaxEventMessageSize.
constexpr size_t kMaxRetainedBytes = size_t{48} << 20;

struct JobEvent {
  std::string line;
  JobId job_id = 0;
  uint64_t submission_id = 0;
  bool is_result = false;
  std::string type;
};

std::vector<JobEvent> read_job_events(const std::string& path) {
  std::vector<JobEvent> events;
  std::istringstream stream(os::read_single_log_file(path));
  for (std::string line; std::getline(stream, line);) {
    const auto event = parse_event_line(line);
    if (!event || event->job_id == 0) continue;
    events.push_back(
        {line, event->job_id, event->submission_id, event->type == kResultEventType, event->type});
  }
  return events;
}

// Of the previous file, which the rotation replaces. Omits the lines that a failed rotation has
// already appended to `path`.
std::string select_retained_lines(const std::string& path, size_t free_bytes) {
  std::vector<JobEvent> events = read_job_events(os::get_previous_log_path(path));
  std::set<JobId> finished_jobs;
  for (const JobEvent& event : events) {
    if (event.is_result) finished_jobs.insert(event.job_id);
  }
  std::set<uint64_t> active_submissions;
  for (const JobEvent& event : events) {
    if (!finished_jobs.contains(event.job_id)) active_submissions.insert(event.submission_id);
  }
  std::set<std::string> current_lines;
  std::set<std::pair<JobId, std::string>> current_types;
  for (JobEvent& event : read_job_events(path)) {
    active_submissions.insert(event.submission_id);
    current_types.emplace(event.job_id, event.type);
    current_lines.insert(std::move(event.line));
  }
  active_submissions.erase(0);

  // Unfinished jobs come first, and the newest of them: each line starts with its time, and the
  // jobs of dead trees never finish.
  std::ranges::sort(events, std::greater<>(), &JobEvent::line);
  // A new root repeats recent events with another time and source. Those come last.
  std::ranges::stable_partition(events, [&](const JobEvent& event) {
    return current_lines.contains(event.line) ||
           !current_types.contains({event.job_id, event.type});
  });
  std::string lines;
  size_t retained_bytes = 0;
  for (const bool is_finished : {false, true}) {
    for (const JobEvent& event : events) {
      if (finished_jobs.contains(event.job_id) == is_finished &&
          (!is_finished || active_submissions.contains(event.submission_id)) &&
          retained_bytes + event.line.size() < kMaxRetainedBytes) {
        retained_bytes += event.line.size() + 1;
        if (!current_lines.contains(event.line) && lines.size() + event.line.size() < free_bytes) {
          lines.append(event.line).push_back('\n');
        }
      }
    }
  }
  return lines;
}

}  // namespace

void rotate_event_log_if_full(const std::string& path) {
  // This process may pause, and its successor rotate the log. The descriptor keeps the inode's
  // number from being reused meanwhile.
  const os::FileDescriptor measured_file = os::open_log_file(path);
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  const uint64_t max_size = std::min<uint64_t>(kRotationSizeBytes, limit.rlim_cur / 2);
  if (error || size <= max_size || max_size < kMinRotationSizeBytes) return;
  const uint64_t free_bytes = limit.rlim_cur - std::min(size, limit.rlim_cur);
  // A root that was lost between the renames of a rotation has already appended the lines.
  const std::string lines = os::is_log_file(os::get_previous_log_path(path), measured_file.get())
                                ? ""
                                : select_retained_lines(path, free_bytes);
  if (os::is_log_file(path, measured_file.get()) &&
      os::append_to_log_file(path, lines, /*may_create=*/false) == lines.size()) {
    os::rotate_log_file(path, measured_file.get());
  }
}

}  // namespace banyan
