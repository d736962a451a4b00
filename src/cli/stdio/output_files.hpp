#pragma once

#include <map>
#include <memory>
#include <span>

#include "cli/request/job_request.hpp"
#include "core/job/line_assembler.hpp"
#include "os/io/file_descriptor.hpp"

namespace banyan::cli {

// Opens or creates a file. If the launcher's stdout or stderr already is that file, it returns
// a duplicate instead, so that neither overwrites the other. Sets errno on failure.
os::FileDescriptor open_result_file(const std::string& path);
// Whether `descriptor` is the regular file of the launcher's stdout or stderr.
bool is_standard_stream(int descriptor);
// Truncates a regular file, unless is_standard_stream. Sets errno on failure.
bool truncate_result_file(int descriptor);

// Whether `path` is a regular file that `pattern`, as in JobSpec.stdout_path, can name.
bool matches_output_pattern(const std::string& pattern, const std::string& path);

// Throws UsageError if two members name the same file on their nodes, which each would truncate.
void check_separate_output_files(std::span<const JobPlan> members);

// The output files that the launcher writes. Jobs and streams with the same path share a file.
// Writes block, which stops the launcher from reading further output.
class OutputFiles {
 public:
  // Creates the job's files. Throws UsageError.
  void add_job(const JobPlan& job, const LineOptions& options);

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
