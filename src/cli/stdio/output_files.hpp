#pragma once

#include <map>
#include <memory>
#include <span>

#include "cli/request/job_request.hpp"
#include "cli/stdio/result_file.hpp"
#include "core/job/line_assembler.hpp"

namespace banyan::cli {

// Whether `path` is a regular file that `pattern`, as in JobSpec.stdout_path, can name.
bool matches_output_pattern(const std::string& pattern, const std::string& path);

// Throws UsageError if two members name the same file on their nodes, which each would truncate.
void check_separate_output_files(std::span<const JobPlan> members);

// The output files that the launcher writes. Jobs and streams with the same path share a file.
// Writes block, which stops the launcher from reading further output.
class OutputFiles {
 public:
  // Creates the job's files. Throws UsageError or ProgramError.
  void add_job(const JobPlan& job, const LineOptions& options, const TimeLimit& time_limit);
  // As a StallHandler. If it returns true, that file's further output is discarded.
  void set_stall_handler(const std::function<bool(const std::string& path)>& on_stall);
  bool has_fifo() const;

  // Whether one of the files is the regular file that `descriptor` refers to.
  bool contains_file(int descriptor) const;
  bool has_file(const OutputSource& source) const {
    return files_.contains({source.job_id, source.stream});
  }
  // Requires has_file. Empty `data` ends the source. Throws std::system_error.
  void write_output(const OutputSource& source, std::string_view data);
  // Ends all sources of the job. Throws std::system_error.
  void finish_job(JobId job_id);

 private:
  struct File;

  std::map<std::pair<JobId, OutputStream>, std::shared_ptr<File>> files_;
  std::map<std::string, std::shared_ptr<File>> files_by_path_;
};

}  // namespace banyan::cli
