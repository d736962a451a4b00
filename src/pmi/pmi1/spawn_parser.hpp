// PMI-1's spawn request: for each program a block from `mcmd=spawn` to `endcmd`, with one
// NAME=VALUE per line.
#pragma once

#include <map>
#include <string>

#include "wire/child_job_generated.h"

namespace banyan::pmi {

class SpawnParser {
 public:
  // `line` follows the first `mcmd=spawn`. Throws std::invalid_argument if a block lacks a field.
  void add_line(std::string_view line);
  bool is_complete() const { return is_complete_; }
  // The size of the lines so far.
  size_t get_size() const { return size_; }
  // Of a complete request: the programs and initial values, and an error if it had an unknown,
  // repeated or malformed line.
  wire::SpawnRequestT take_request() { return std::move(request_); }
  // The info pairs of each program.
  const std::vector<std::map<std::string, std::string>>& get_infos() const { return infos_; }

 private:
  std::string take_field(const std::string& name);
  uint32_t take_count(const std::string& name);
  void refuse_line(std::string_view line);
  void add_program();

  size_t size_ = 0;
  bool is_complete_ = false;
  std::map<std::string, std::string> fields_;  // of the open block
  wire::SpawnRequestT request_;
  std::vector<std::map<std::string, std::string>> infos_;
};

}  // namespace banyan::pmi
