#include "pmi/pmix_spawn.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "os/process/environment.hpp"
#include "pmi/job_name.hpp"
#include "pmi/spawn_info.hpp"

namespace banyan::pmi {
namespace {

// Open MPI passes all its parameters on. Those that describe the parent's job or node are wrong for
// the child, which gets its own.
bool describes_parent(const JobContext& context, const std::string& variable) {
  const std::string directory_name =
      std::filesystem::path(context.get_session_directory()).filename();
  return std::ranges::count(context.get_default_variables(), variable) != 0 ||
         variable.find(directory_name) != std::string::npos ||
         variable.starts_with("OMPI_MCA_orte_ess_num_procs=");
}

}  // namespace

void spawn_job(JobContext& context, const wire::pmi::SpawnJobT& message,
               std::function<void(std::string job_name)> completion) {
  wire::SpawnRequestT request = *message.request;
  for (size_t index = 0; index < request.programs.size(); ++index) {
    std::erase_if(request.programs[index]->environment,
                  [&](const std::string& variable) { return describes_parent(context, variable); });
    if (index >= message.directives.size()) continue;
    SpawnInfo info{{"host", message.directives[index]->hosts},
                   {"hostfile", message.directives[index]->host_file}};
    std::erase_if(info, [](const auto& pair) { return pair.second.empty(); });
    apply_spawn_info(context.get_job(), info, index, request);
  }
  const wire::JobSpecT& spec = context.get_job().spec;
  const bool has_waiting_ranks =
      message.is_open_mpi_4 && (spec.child || context.get_job().map.get_rank_count() > 1);
  context.spawn_job(std::move(request), [&context, &spec, has_waiting_ranks,
                                         completion = std::move(completion)](const auto& result) {
    if (result.error.empty()) {
      completion(format_job_name(result.child_job_id, spec.name_secret));
    } else if (has_waiting_ranks) {
      context.abort_job(
          EXIT_FAILURE,
          fmt::format("MPI_Comm_spawn failed, which Open MPI 4 would tell only one of "
                      "its ranks: {}",
                      result.error));
    } else {
      completion({});
    }
  });
}

wire::NameRequestT add_parent_as_peer(const wire::JobSpecT& spec, wire::NameRequestT request) {
  if (!spec.child || request.operation != wire::NameOperation::Lookup || request.keys.size() != 1) {
    return request;
  }
  const auto port = os::find_variable(spec.programs.front()->environment, "OMPI_PARENT_PORT");
  if (port && request.keys.front().starts_with(std::string(*port) + ':')) {
    request.peer_job_id = spec.child->parent_run_id;
    request.peer_rank = spec.child->parent_rank;
  }
  return request;
}

}  // namespace banyan::pmi
