// The warnings of one run of a job. Equal texts of many nodes become one line with a host range.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/job/job_failures.hpp"

namespace banyan {

class JobWarnings {
 public:
  static constexpr size_t kMaxLineCount = 32;

  // Texts beyond the first max_text_count are only counted.
  explicit JobWarnings(size_t max_text_count) : max_text_count_(max_text_count) {}

  void restore_record(const wire::WarningRecordT& record);
  wire::WarningRecordT make_record() const;

  // Returns false if the text already has its line. `nodes` is empty for the root's own warning.
  bool add_warning(const std::string& text, const IndexSet& nodes);
  // Closes the texts that were added since the last call, and returns their lines.
  std::vector<std::string> close_lines(const NodeDescriber& describe_nodes);
  // Adds a line that the launcher may already have. Returns false if it is known.
  bool add_line(const std::string& line);
  // For the result: the last kMaxLineCount closed lines, then the number of omitted warnings.
  std::vector<std::string> get_lines() const;

 private:
  size_t max_text_count_;
  std::map<std::string, IndexSet> open_texts_;  // with the nodes that sent each
  std::set<std::string> closed_texts_;
  std::deque<std::string> lines_;
  uint64_t omitted_count_ = 0;
};

}  // namespace banyan
