#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "core/job/line_assembler.hpp"
#include "daemon/output/output_settings.hpp"
#include "daemon/spawn_pool.hpp"

namespace banyan {

// Writes the output files of one job on this node. A write can block, so
// it runs in the SpawnPool, one batch at a time. Must be owned by a shared_ptr.
class OutputFileWriter : public std::enable_shared_from_this<OutputFileWriter> {
 public:
  struct Callbacks {
    // A batch is written, or is_full has changed.
    std::function<void()> on_progress;
    // Once per file, whose further output is discarded. `rank` has written to it.
    std::function<void(Rank rank, int error_number)> on_error;
  };

  OutputFileWriter(SpawnPool& spawn_pool, const wire::JobSpecT& spec, Callbacks callbacks);

  // Empty `data` ends an incomplete line. Returns false if the file has failed.
  bool write_output(const std::shared_ptr<const OutputFile>& file, Rank rank, OutputStream stream,
                    std::string_view data);
  // After the last output: reports the errors that a file system defers until the close.
  void flush_files();
  // Drops all output, also later one, except for a write that has begun.
  void discard_output() { *is_discarded_ = true; }
  // While this holds, the caller must stop adding output.
  bool is_full() const;
  bool is_idle() const { return !is_writing_; }

 private:
  struct Target {
    std::optional<LineAssembler> assembler;
    Rank rank = 0;
    uint64_t size_bytes = 0;
    bool has_failed = false;
  };
  using Batch = std::map<std::shared_ptr<const OutputFile>, std::string>;
  using Errors = std::map<std::shared_ptr<const OutputFile>, int>;

  void submit_batch();
  void finish_batch(const Errors& errors);
  void fail_target(Target& target, int error_number) const;

  SpawnPool& spawn_pool_;
  JobId job_id_;
  uint32_t child_index_;
  LineOptions shared_options_;
  Callbacks callbacks_;
  std::map<std::shared_ptr<const OutputFile>, Target> targets_;
  Batch next_batch_;
  size_t next_batch_size_ = 0;
  bool is_writing_ = false;
  bool is_flushing_ = false;
  std::shared_ptr<std::atomic<bool>> is_discarded_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace banyan
