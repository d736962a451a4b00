// The launcher's side of --broadcast.
#pragma once

#include <map>

#include "cli/request/job_request.hpp"
#include "os/process/shared_libraries.hpp"
#include "wire/broadcast_generated.h"
#include "wire/bytes.hpp"

namespace banyan::cli {

// Finds and reads each file once, however many programs and members use it.
class BroadcastPlanner {
 public:
  // Sets job.broadcast_files, and the fields of each program that refer to its files. Throws
  // std::system_error or ProgramError, which for an ensemble's member becomes job.broadcast_error.
  void add_files(wire::JobSpecT& job, bool is_member);

 private:
  // The paths of shared libraries, by the names under which the loader searches for them.
  using Libraries = std::map<std::string, std::string>;
  // An executable, its working directory and its LD_LIBRARY_PATH.
  using ProgramKey = std::array<std::string, 3>;
  using Files = std::vector<std::unique_ptr<wire::BroadcastFileT>>;

  const os::SharedLibraries& find_libraries(const ProgramKey& key);
  // Returns the entry of `files` for source_path.
  wire::BroadcastFileT& add_file(Files& files, const std::string& source_path);
  void add_libraries(wire::JobSpecT& job, const Libraries& libraries, const std::string& directory);
  void add_programs(wire::JobSpecT& job);

  std::map<ProgramKey, os::SharedLibraries> libraries_;
  std::map<std::string, wire::BroadcastFileT> files_;  // by source_path, without copy_paths
};

// Returns no bytes if the file is unreadable, or is not among the broadcast_files of `jobs`.
Bytes read_requested_part(std::span<const JobPlan> jobs, const wire::FilePartRequestT& request);

}  // namespace banyan::cli
