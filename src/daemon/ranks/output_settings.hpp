#pragma once

#include <string>
#include <vector>

#include "core/job/job_table.hpp"
#include "os/io/io.hpp"

namespace banyan {

// One rank's stdout and stderr. A read_end is empty if the rank writes a file itself.
struct RankStreams {
  os::Pipe stdout_pipe;
  os::Pipe stderr_pipe;  // entirely empty if stderr is stdout
  // If set, stdout_pipe is a terminal whose data belongs in this file.
  os::FileDescriptor stdout_file;
};

// Where one job's local ranks write their stdout and stderr.
class OutputSettings {
 public:
  OutputSettings(const Job& job, NodeIndex node);

  // Blocks. Throws std::system_error.
  void create_files();
  // Once per rank, after create_files. Throws std::system_error.
  RankStreams open_streams(uint32_t local_rank);
  // Whether a rank of an unbuffered job has had to do without a terminal.
  bool lacks_terminals() const { return lacks_terminals_; }
  // Variables that keep language runtimes from buffering lines, which a kill would lose.
  std::vector<std::string> get_default_variables() const;

 private:
  struct Files {
    os::FileDescriptor stdout_file;
    os::FileDescriptor stderr_file;
  };

  os::FileDescriptor create_file(const std::string& pattern, Rank rank) const;

  std::vector<Rank> ranks_;
  uint32_t job_node_index_;
  int file_mode_mask_;
  std::string stdout_pattern_;
  std::string stderr_pattern_;
  bool is_unbuffered_;
  bool lacks_terminals_ = false;
  std::vector<Files> files_;  // indexed by local rank
};

}  // namespace banyan
