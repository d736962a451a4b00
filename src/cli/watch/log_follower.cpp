#include "cli/watch/log_follower.hpp"

#include <vector>

#include "event_log/event_line.hpp"

namespace banyan::cli {

std::string LogTail::read_new_content() {
  std::string content;
  for (const size_t tail_size_bytes : {size_t{16} << 10, size_t{1} << 20, size_t{0}}) {
    if (last_line_.empty() && tail_size_bytes != 0) continue;
    content = reader_(tail_size_bytes);
    const size_t offset = last_line_.empty() ? std::string::npos : content.find(last_line_);
    if (offset == std::string::npos) continue;
    content.erase(0, offset + last_line_.size());
    break;
  }
  for (std::string_view rest = content; !rest.empty();) {
    const size_t offset = rest.rfind('\n') + 1;
    if (parse_event_line(rest.substr(offset))) {
      last_line_ = rest.substr(offset);
      break;
    }
    rest = rest.substr(0, std::max<size_t>(offset, 1) - 1);
  }
  return content;
}

std::set<std::string> EventFilter::select_new_lines(const std::string& content) {
  const std::hash<std::string> hash;
  std::set<std::string> lines = split_event_lines(content);
  std::erase_if(lines, [&](const std::string& line) { return !hashes_.insert(hash(line)).second; });
  std::vector<std::pair<std::string, size_t>> substitutes;
  std::erase_if(lines, [&](const std::string& line) {
    const EventLine event = parse_event_line(line).value_or(EventLine{});
    const size_t subject = hash(event.type + std::to_string(event.job_id));
    if (event.is_substitute) {
      substitutes.emplace_back(line, subject);
      return false;
    }
    hashes_.insert(subject);
    return hashes_.contains(~subject);
  });
  for (const auto& [line, subject] : substitutes) {
    if (hashes_.insert(subject).second) {
      hashes_.insert(~subject);
    } else {
      lines.erase(line);
    }
  }
  return lines;
}

void EventFilter::forget_other_lines(const std::string& content) {
  hashes_.clear();
  select_new_lines(content);
  max_hash_count_ = std::max(2 * hashes_.size(), kMinHashCount);
}

}  // namespace banyan::cli
