#include "pmi/pmix_spawn.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "os/process/environment.hpp"
#include "pmi/job_name.hpp"
#include "pmi/name_types.hpp"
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

// Whether the communicator of a spawn may have other ranks than the requesting one.
bool may_have_waiting_ranks(const Job& job) {
  return job.spec.child || job.map.get_rank_count() > 1;
}

// Makes a child's lookup of its parent's port fail once the requesting rank has ended.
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

// Whether the root of Open MPI's MPI_Comm_spawn waits for the child's list of ranks. Only a spawn
// names rank 0 as the peer of this key (pmix/common/name_requests.cpp).
bool is_child_lookup(const wire::NameRequestT& request) {
  return request.peer_job_id != 0 && request.peer_rank == 0 && request.keys.size() == 1 &&
         request.keys.front().ends_with(":connect");
}

// A list with only the child's ended rank 0. Open MPI 5 broadcasts it, unlike an error, and its
// PMIx_Connect then fails on all ranks.
wire::NameResponseT make_child_response(const wire::JobSpecT& spec,
                                        const wire::NameRequestT& request) {
  const std::string job_name = format_job_name(request.peer_job_id, spec.name_secret);
  wire::NameResponseT response;
  response.names.push_back(std::make_unique<wire::PublishedNameT>(
      wire::PublishedNameT{.key = request.keys.front(),
                           .type = kPmixStringType,
                           .value = job_name + ".0" + '\0',
                           .job_name = job_name,
                           .publisher = {request.peer_job_id, /*rank=*/0, /*node=*/0}}));
  return response;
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
  is_open_mpi_4_ = message.is_open_mpi_4;
  context_.spawn_job(std::move(request), [&context = context_, is_open_mpi_4 = is_open_mpi_4_,
                                          completion = std::move(completion)](const auto& result) {
    if (result.error.empty()) {
      completion(format_job_name(result.child_job_id, context.get_job().spec.name_secret));
    } else if (is_open_mpi_4 && may_have_waiting_ranks(context.get_job())) {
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

void PmixSpawner::access_names(Rank rank, const wire::NameRequestT& request,
                               NameClient::Completion completion) {
  const Job& job = context_.get_job();
  if (!is_child_lookup(request) || !may_have_waiting_ranks(job)) {
    context_.access_names(rank, add_parent_as_peer(job.spec, request), std::move(completion));
    return;
  }
  context_.access_names(
      rank, request,
      [&context = context_, is_open_mpi_4 = is_open_mpi_4_, request,
       completion = std::move(completion)](const wire::NameResponseT& response) {
        if (response.status != wire::NameStatus::PeerEnded) {
          completion(response);
        } else if (context.continues_after_deaths() && !is_open_mpi_4) {
          completion(make_child_response(context.get_job().spec, request));
        } else {
          context.abort_job(
              EXIT_FAILURE,
              "MPI_Comm_spawn failed, which Open MPI would tell only one of its ranks: rank 0 of "
              "the child job ended before it connected in MPI_Init");
        }
      });
}

}  // namespace banyan::pmi
