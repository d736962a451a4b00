#include "cli/job_request.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <memory>
#include <system_error>

#include "os/environment.hpp"
#include "os/random.hpp"

namespace banyan::cli {
namespace {

constexpr auto kIdentityVariables = std::to_array<std::string_view>(
    {"BANYAN_RANK", "BANYAN_SIZE", "BANYAN_LOCAL_RANK", "BANYAN_LOCAL_SIZE", "BANYAN_NODE_INDEX",
     "BANYAN_MEMBER_INDEX", "BANYAN_JOB_ID", "BANYAN_DAEMON_PID", "BANYAN_SESSION_INODE", "PMI_FD",
     "PMI_PORT", "PMI_ID", "PMI_RANK", "PMI_SIZE", "PMI_LOCAL_RANK", "PMI_LOCAL_SIZE", "PMI_JOBID",
     "PMI_KVSNAME", "PMI_SPAWNED"});

std::vector<std::string> get_rank_environment() {
  std::vector<std::string> environment = os::get_environment();
  std::erase_if(environment, [](std::string_view variable) {
    return is_identity_variable(variable.substr(0, variable.find('=')));
  });
  return environment;
}

// Prefers $PWD to the physical path, because a mount point may differ between nodes.
std::string get_working_directory() {
  const std::unique_ptr<char, decltype(&std::free)> path(::get_current_dir_name(), &std::free);
  if (!path) {
    throw std::system_error(errno, std::generic_category(), "cannot get the working directory");
  }
  return path.get();
}

}  // namespace

bool is_identity_variable(std::string_view name) {
  if (name.starts_with("PMIX_")) {
    return !name.starts_with("PMIX_MCA_") && name != "PMIX_INSTALL_PREFIX";
  }
  if (name.starts_with("BANYAN_") && name.ends_with("_FD")) return true;
  return std::ranges::count(kIdentityVariables, name) != 0;
}

wire::JobSpecT make_job_spec(const JobRequest& request, const Placement& placement) {
  auto program = std::make_unique<wire::ProgramT>();
  program->ranks = {{0, placement.rank_count}};
  program->arguments = request.arguments;

  wire::JobSpecT job;
  job.job_id = os::generate_random_id();
  job.map = placement.blocks;
  job.programs.push_back(std::move(program));
  job.environment = get_rank_environment();
  job.working_directory = get_working_directory();
  job.failure_policy = request.failure_policy;
  job.fence_data = request.fence_data;
  job.store_limit_bytes = request.store_limit_bytes;
  job.time_limit_ms = std::chrono::ceil<std::chrono::milliseconds>(request.time_limit).count();
  return job;
}

}  // namespace banyan::cli
