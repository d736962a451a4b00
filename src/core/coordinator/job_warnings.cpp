#include "core/coordinator/job_warnings.hpp"

#include <fmt/format.h>

namespace banyan {

void JobWarnings::restore_record(const wire::WarningRecordT& record) {
  for (const auto& warning : record.open_warnings) {
    open_texts_[warning->text] = IndexSet::from_wire(warning->nodes);
  }
  lines_.assign(record.lines.begin(), record.lines.end());
  omitted_count_ = record.omitted_count;
}

wire::WarningRecordT JobWarnings::make_record() const {
  wire::WarningRecordT record;
  for (const auto& [text, nodes] : open_texts_) {
    if (record.open_warnings.size() == kMaxLineCount) break;
    record.open_warnings.push_back(std::make_unique<wire::OpenWarningT>(
        wire::OpenWarningT{.text = text, .nodes = nodes.to_wire()}));
  }
  record.lines.assign(lines_.begin(), lines_.end());
  record.omitted_count = omitted_count_;
  return record;
}

bool JobWarnings::add_warning(const std::string& text, const IndexSet& nodes) {
  if (closed_texts_.contains(text)) return false;
  if (open_texts_.contains(text) || open_texts_.size() + closed_texts_.size() < max_text_count_) {
    open_texts_[text] |= nodes;
  } else {
    ++omitted_count_;
  }
  return true;
}

std::vector<std::string> JobWarnings::close_lines(const NodeDescriber& describe_nodes) {
  std::vector<std::string> new_lines;
  for (const auto& [text, nodes] : std::exchange(open_texts_, {})) {
    closed_texts_.insert(text);
    std::string line = nodes.empty() ? text : fmt::format("{}: {}", describe_nodes(nodes), text);
    // A node repeats an unacknowledged warning for a new root.
    if (add_line(line)) new_lines.push_back(std::move(line));
  }
  return new_lines;
}

bool JobWarnings::add_line(const std::string& line) {
  if (std::ranges::count(lines_, line) != 0) return false;
  if (lines_.size() == kMaxLineCount) lines_.pop_front();
  lines_.push_back(line);
  return true;
}

std::vector<std::string> JobWarnings::get_lines() const {
  std::vector<std::string> lines(lines_.begin(), lines_.end());
  if (omitted_count_ != 0) {
    lines.push_back(fmt::format("{} further warning(s) omitted", omitted_count_));
  }
  return lines;
}

}  // namespace banyan
