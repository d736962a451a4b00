#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "core/job/job_table.hpp"
#include "core/job/output_stream.hpp"
#include "daemon/output/descriptor_cache.hpp"
#include "daemon/output/output_file.hpp"
#include "os/io/io.hpp"

namespace banyan {

struct RankStream {
  os::Pipe pipe;  // read_end is empty if the rank writes a device or FIFO itself
  std::shared_ptr<const OutputFile> file;  // for the data of read_end; null: the launcher gets it
  bool is_discarded = false;               // neither a file nor the launcher gets the data
};

// Indexed by OutputStream. The entry of stderr is empty if it is the same as stdout.
using RankStreams = std::array<RankStream, kOutputStreamCount>;

// Where one job's local ranks write their stdout and stderr.
class OutputSettings {
 public:
  OutputSettings(const Job& job, NodeIndex node);

  // Blocks. Throws std::runtime_error.
  void create_files();
  // Whether the rank files exceed a rank's share of the open files, which covers two pipes, or one
  // pipe and one file. They then stay open only until release_cached_files.
  bool uses_descriptor_cache() const;
  DescriptorCache::Descriptors release_cached_files() { return cache_.release_descriptors(); }
  // From any thread: create_files truncates no further file, which a later run may be writing.
  void cancel_truncation() { is_cancelled_ = true; }
  // Once per rank, after create_files. Throws std::system_error.
  RankStreams open_streams(uint32_t local_rank);
  // Whether a rank of an unbuffered job has had to do without a terminal.
  bool lacks_terminals() const { return lacks_terminals_; }
  // Variables that keep language runtimes from buffering lines, which a kill would lose.
  static std::vector<std::string> get_default_variables();
  // Likewise for Python, unless `environment` has PYTHONUNBUFFERED.
  static void add_python_variables(std::vector<std::string>& environment);
  // Whether PYTHONPATH starts with the module that those variables need.
  static bool has_python_module(std::span<const std::string> environment);
  static void add_python_module(std::vector<std::string>& environment);

 private:
  struct RankFile {
    OutputFile file;
    bool is_regular = false;
  };

  // Of stdout or stderr.
  struct Destination {
    std::string pattern;
    std::shared_ptr<const OutputFile> shared_file;
    std::vector<RankFile> rank_files;  // empty, or indexed by local rank
  };

  void create_files(Destination& destination);
  OutputFile create_file(const std::string& pattern, Rank rank) const;
  RankStream open_stream(Destination& destination, uint32_t local_rank, bool needs_terminal);

  std::vector<Rank> ranks_;
  uint32_t job_node_index_;
  int file_mode_mask_;
  uint64_t max_rank_file_size_ = UINT64_MAX;  // the job's RLIMIT_FSIZE
  Destination stdout_;
  Destination stderr_;
  std::string suffix_;
  uint32_t child_index_;  // 0 unless the job is spawned
  std::vector<std::string> appended_paths_;
  uint32_t max_retry_count_;
  bool keeps_inodes_;
  bool is_unbuffered_;
  bool has_merged_streams_;
  std::atomic<bool> is_cancelled_ = false;
  bool lacks_terminals_ = false;
  DescriptorCache cache_;
};

}  // namespace banyan
