#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>

#include "cli/request/job_request.hpp"
#include "cli/stdio/console.hpp"
#include "cli/stdio/result_file.hpp"
#include "core/job/line_assembler.hpp"

namespace banyan::cli {

// Whether `path` is a regular file that `pattern`, as in JobSpec.stdout_path, can name.
bool matches_output_pattern(const std::string& pattern, const std::string& path);

// Throws UsageError if two members name the same file on their nodes, which each would truncate.
void check_separate_output_files(std::span<const JobPlan> members);

// For a command that runs only some members. A file that `job` has in common with absent_member is
// appended to. Throws UsageError if it is a rank's file.
void keep_files_of_absent_member(JobPlan& job, const JobPlan& absent_member);

// Sets JobSpec.keeps_output_inodes if a rank's file is one of the launcher's streams, output files
// or result_paths.
void keep_launcher_inodes(JobPlan& job, std::vector<std::string> result_paths);

// Whether the launcher writes the job's stdout and stderr to the same file, pipe or terminal.
bool has_common_destination(const JobPlan& job);

// Before the paths of a detached job move to its nodes: sets JobSpec.appended_paths. For a member
// of an ensemble, also creates the files, so that none starts if another's file cannot be created.
// Throws UsageError.
void prepare_detached_files(JobPlan& job, bool is_member);

// The output files that the launcher writes. Jobs and streams with the same path share a file.
// Writes block, which stops the launcher from reading further output. A Console writes the FIFOs.
class OutputFiles {
 public:
  // Once per file, whose further output is discarded. job_ids are its unfinished jobs.
  using ErrorHandler =
      std::function<void(const std::set<JobId>& job_ids, const std::string& reason)>;

  // Opens or creates the job's files, without truncating them. Throws UsageError or ProgramError.
  void add_job(const JobPlan& job, const LineOptions& options, const TimeLimit& time_limit);
  bool empty() const { return files_by_path_.empty(); }
  // Call it once the run can no longer be refused. Throws std::system_error.
  void truncate_files() const;
  // For a forked process: opens each regular file's path again, under the same descriptor number.
  // Returns whether a path now names another file. Throws as add_job, or std::system_error.
  bool reopen_files() const;
  // Switches to the files that reopen_files has opened. descriptor_directory is /proc/PID/fd of
  // that process. Call it after start_writing, and before the first output.
  void adopt_files(std::string_view descriptor_directory);
  // Call it before the first output.
  void start_writing(Console& console, const ErrorHandler& on_error);

  // Whether one of the files is the regular file that `descriptor` refers to.
  bool contains_file(int descriptor) const;
  bool has_file(const OutputSource& source) const {
    return files_.contains({source.job_id, source.stream});
  }
  // Requires has_file. Empty `data` ends the source.
  void write_output(const OutputSource& source, std::string_view data);
  void end_job_sources(JobId job_id);
  // Whether flush_job_files can find an error.
  bool may_defer_write_errors(JobId job_id) const;
  void flush_job_files(JobId job_id);
  // Ends the job's sources and flushes its files. Returns the reason if one of them has failed.
  std::optional<std::string> finish_job(JobId job_id);

 private:
  struct File;

  std::map<std::pair<JobId, OutputStream>, std::shared_ptr<File>> files_;
  std::map<std::string, std::shared_ptr<File>> files_by_path_;
};

}  // namespace banyan::cli
