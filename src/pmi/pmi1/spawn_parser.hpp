// PMI-1's spawn request: for each program a block from `mcmd=spawn` to `endcmd`, with one
// NAME=VALUE per line.
#pragma once

#include <map>
#include <string>

#include "wire/child_job_generated.h"

namespace banyan::pmi {

class SpawnParser {
 public:
  // `line` follows the first `mcmd=spawn`. Returns true if it completes the request. Throws
  // std::invalid_argument if the request is malformed.
  bool add_line(std::string_view line);
  // The size of the lines so far.
  size_t get_size() const { return size_; }
  // Of a complete request: the programs and initial values.
  wire::SpawnRequestT take_request() { return std::move(request_); }
  // The info pairs of each program.
  const std::vector<std::map<std::string, std::string>>& get_infos() const { return infos_; }

 private:
  const std::string& get_field(const std::string& name) const;
  uint32_t get_count(const std::string& name) const;
  void add_program();

  size_t size_ = 0;
  std::map<std::string, std::string> fields_;  // of the open block
  wire::SpawnRequestT request_;
  std::vector<std::map<std::string, std::string>> infos_;
};

}  // namespace banyan::pmi
