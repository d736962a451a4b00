#include "pmi/pmix_spawn.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "core/base/open_mpi_port.hpp"
#include "pmi/job_name.hpp"
#include "pmi/spawn_info.hpp"

namespace banyan::pmi {
namespace {

// Open MPI passes all its parameters on. Those that describe the parent's job or node are wrong for
// the child, which gets its own.
bool describes_parent(const JobContext& context, const std::string& variable) {
  const std::string directory_name =
      std::filesystem::path(context.get_session_directory()).filename();
  const std::string port = find_parent_port(context.get_job().spec.programs.front()->environment);
  return std::ranges::count(context.get_default_variables(), variable) != 0 ||
         (variable.starts_with(kParentPortVariable) && variable.ends_with('=' + port)) ||
         variable.find(directory_name) != std::string::npos ||
         variable.starts_with("OMPI_MCA_orte_ess_num_procs=");
}

// Whether the communicator of a spawn may have other ranks than the requesting one.
bool may_have_waiting_ranks(const Job& job) {
  return job.spec.child || job.map.get_rank_count() > 1;
}

}  // namespace

void PmixSpawner::spawn_job(const wire::pmi::SpawnJobT& message,
                            std::function<void(std::string job_name)> completion) {
  wire::SpawnRequestT request = *message.request;
  for (size_t index = 0; index < request.programs.size(); ++index) {
    std::erase_if(request.programs[index]->environment, [&](const std::string& variable) {
      return describes_parent(context_, variable);
    });
    if (index >= message.directives.size()) continue;
    SpawnInfo info{{"host", message.directives[index]->hosts},
                   {"hostfile", message.directives[index]->host_file}};
    std::erase_if(info, [](const auto& pair) { return pair.second.empty(); });
    apply_spawn_info(context_.get_job(), info, index, request);
  }
  const Rank rank = request.rank;
  std::string port =
      request.programs.empty() ? "" : find_parent_port(request.programs.front()->environment);
  context_.spawn_job(std::move(request), [this, rank, port = std::move(port),
                                          is_open_mpi_4 = message.is_open_mpi_4,
                                          completion = std::move(completion)](const auto& result) {
    if (result.error.empty()) {
      handshakes_.add_child(rank, port, result.child_job_id);
      completion(format_job_name(result.child_job_id, context_.get_job().spec.name_secret));
    } else if (is_open_mpi_4 && may_have_waiting_ranks(context_.get_job())) {
      context_.abort_job(
          EXIT_FAILURE,
          fmt::format("MPI_Comm_spawn failed, which Open MPI 4 would tell only one of "
                      "its ranks: {}",
                      result.error));
    } else {
      completion({});
    }
  });
}

}  // namespace banyan::pmi
