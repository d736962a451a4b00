// Selection of the OpenPMIx library that banyan-pmix loads. Its releases encode group operations
// differently, so these work only if the server and its clients load the same one.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

namespace banyan::pmi {

// Returns the path of OpenPMIx 4.2 to 5.0 in the text of /proc/PID/maps, or an empty string.
std::string find_pmix_library(std::string_view memory_map);

// Whether the initial environment of `pid` names the job.
bool is_job_process(pid_t pid, std::string_view job_name);

// find_pmix_library for the first descendant process that belongs to the job and has loaded that
// library.
std::string find_client_library(std::string_view job_name);

}  // namespace banyan::pmi
