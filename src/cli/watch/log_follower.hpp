// `banyan log --follow`: finds the lines that a log gains, across rotations and roots.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <unordered_set>

namespace banyan::cli {

// One copy of a log.
class LogTail {
 public:
  // Returns at least the last tail_size_bytes of the log, or all of it for 0.
  using Reader = std::function<std::string(size_t tail_size_bytes)>;

  explicit LogTail(Reader reader) : reader_(std::move(reader)) {}

  // What follows the last complete line of the previous call; everything if the log has lost it.
  std::string read_new_content();
  void rewind() { last_line_.clear(); }

 private:
  Reader reader_;
  std::string last_line_;
};

// Passes each event once. A rotation repeats lines, and the root and the file have the same ones.
class EventFilter {
 public:
  std::set<std::string> select_new_lines(const std::string& content);
  // The caller should then pass the whole log to forget_other_lines.
  bool is_full() const { return hashes_.size() > max_hash_count_; }
  void forget_other_lines(const std::string& content);

 private:
  static constexpr size_t kMinHashCount = size_t{1} << 18;

  // Of the lines, and of each one's type and job, which makes a substitute line redundant. If a
  // substitute came first, the complement of that hash makes the original redundant.
  std::unordered_set<size_t> hashes_;
  size_t max_hash_count_ = kMinHashCount;
};

}  // namespace banyan::cli
