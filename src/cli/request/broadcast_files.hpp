// The launcher's side of --broadcast.
#pragma once

#include <map>

#include "cli/request/job_request.hpp"
#include "wire/broadcast_generated.h"
#include "wire/bytes.hpp"

namespace banyan::cli {

// Finds and reads each file once, however many programs and members use it.
class BroadcastPlanner {
 public:
  // Sets job.broadcast_files and each program's broadcast_path. Throws ProgramError or
  // std::system_error.
  void add_files(wire::JobSpecT& job);

 private:
  // The paths of shared libraries, by the names under which the loader searches for them.
  using Libraries = std::map<std::string, std::string>;
  // An executable, its working directory and its LD_LIBRARY_PATH.
  using ProgramKey = std::array<std::string, 3>;

  const Libraries& find_libraries(const ProgramKey& key);
  void add_file(wire::JobSpecT& job, const std::string& source_path, std::string copy_path);

  std::map<ProgramKey, Libraries> libraries_;
  std::map<std::string, wire::BroadcastFileT> files_;  // by source_path, without copy_paths
};

// Returns no bytes if the file is unreadable, or is not among the broadcast_files of `jobs`.
Bytes read_requested_part(std::span<const JobPlan> jobs, const wire::FilePartRequestT& request);

}  // namespace banyan::cli
