#include "daemon/ranks/mpi_front_end.hpp"

#include "core/node.hpp"
#include "os/scheduling/scheduling.hpp"
#include "pmi/pmi1/pmi1_server.hpp"
#include "pmi/pmix/pmix_listener.hpp"
#include "pmi/pmix/pmix_server.hpp"

namespace banyan {

struct MpiFrontEnd::JobServers {
  JobServers(asio::io_context& io_context, Node& node, const Job& job,
             pmi::MachineProperties machine, uint32_t machine_node_count,
             pmi::PmixListener listener)
      : context(io_context, node, job),
        pmi1(context, machine.is_oversubscribed, machine_node_count),
        pmix(context, machine, std::move(listener)) {}

  pmi::JobContext context;
  pmi::Pmi1Server pmi1;
  pmi::PmixServer pmix;
  uint32_t detached_rank_count = 0;
};

template <typename Message, typename Handler>
void MpiFrontEnd::add_mesh_handler(Handler handler) {
  node_.mesh.get_dispatcher().add_handler<Message>(
      [this, handler](const Sender& sender, const Message& message, const Frame& frame) {
        const Job* job = node_.job_table.find_job(message.job_id);
        if (job == nullptr || node_.store.get_segment(job->id) == nullptr) return;
        try {
          handler(find_or_create_servers(*job).pmix.get_service(), sender.node, message, frame);
        } catch (const std::system_error& error) {
          node_.job_runner.abort_job(job->id, kLaunchFailureStatus, error.what());
        }
      });
}

MpiFrontEnd::MpiFrontEnd(asio::io_context& io_context, Node& node, uint32_t machine_node_count,
                         bool is_loopback_only)
    : io_context_(io_context),
      node_(node),
      machine_node_count_(machine_node_count),
      is_loopback_only_(is_loopback_only) {
  node.job_table.add_observer(*this);
  node.control_tree.announcer.get_dispatcher().add_handler<wire::AbortPendingT>(
      [this](const wire::AbortPendingT& abort) {
        if (JobServers* servers = find_servers(abort.job_id)) servers->context.handle_abort(abort);
      });
  node.remote_jobs.add_observer([this](JobId job_id, const RemoteJob& remote_job) {
    if (JobServers* servers = find_servers(job_id)) {
      servers->pmix.get_service().handle_job_state(remote_job);
    }
  });
  add_mesh_handler<wire::pmi::RankDataRequestT>(
      [](pmi::PmixService& service, NodeIndex sender, const auto& request, const Frame&) {
        service.get_direct_gets().handle_request(sender, request);
      });
  add_mesh_handler<wire::pmi::RankDataResponseT>(
      [](pmi::PmixService& service, NodeIndex, const auto& response, const Frame& frame) {
        service.handle_data_response(response, frame.payload);
      });
  add_mesh_handler<wire::pmi::RankEventT>(
      [](pmi::PmixService& service, NodeIndex, const auto& event, const Frame& frame) {
        service.deliver_event({}, event, frame.payload);
      });
}

MpiFrontEnd::~MpiFrontEnd() = default;

MpiFrontEnd::JobServers& MpiFrontEnd::find_or_create_servers(const Job& job) {
  if (!jobs_.contains(job.id)) {
    // A child shares its nodes with the jobs that it communicates with.
    const uint32_t rank_count =
        std::max(job.local_ranks.size(), is_spawned(job.spec) ? job.spec.shared_rank_count : 0);
    const pmi::MachineProperties machine{
        .is_oversubscribed = rank_count * machine_node_count_ > os::get_allowed_cpu_count(),
        .is_loopback_only = is_loopback_only_};
    jobs_.emplace(
        job.id, std::make_unique<JobServers>(io_context_, node_, job, machine, machine_node_count_,
                                             pmi::open_pmix_listener()));
  }
  return *jobs_.at(job.id);
}

void MpiFrontEnd::attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) {
  if (!job.spec.has_mpi_world) {
    // Open MPI 4 would start a daemon of its own for each rank.
    static const std::vector<std::string> default_variables{"OMPI_MCA_ess_singleton_isolated=1"};
    inheritance.default_environment = default_variables;
    return;
  }
  JobServers& servers = find_or_create_servers(job);
  servers.pmix.set_cpu_masks(inheritance.cpu_masks);
  servers.pmi1.attach_rank(rank, inheritance.add_socket("PMI_FD"));
  inheritance.environment.push_back("PMI_RANK=" + std::to_string(rank));
  inheritance.environment.push_back("PMIX_RANK=" + std::to_string(rank));
  inheritance.hook_entry = servers.pmix.get_hook_entry();
  if (machine_node_count_ > 1 && job.local_ranks.size() < job.map.get_rank_count()) {
    std::ranges::move(servers.pmix.separate_backing_directories(rank),
                      std::back_inserter(inheritance.environment));
  }
  inheritance.shared_environments.insert(
      inheritance.shared_environments.end(),
      {servers.pmi1.get_job_variables(), servers.pmix.get_job_variables()});
  inheritance.default_environment = servers.context.get_default_variables();
}

bool MpiFrontEnd::defer_detachment(JobId job_id, Rank rank,
                                   const std::function<void()>& on_handled) {
  JobServers* servers = find_servers(job_id);
  return servers != nullptr && servers->pmix.flush_requests(rank, on_handled);
}

void MpiFrontEnd::detach_rank(JobId job_id, Rank rank) {
  JobServers* servers = find_servers(job_id);
  if (servers == nullptr) return;
  servers->pmi1.detach_rank(rank);
  servers->pmix.detach_rank(rank);
  servers->context.detach_rank(rank);
  // The launcher may return before the job is removed.
  if (++servers->detached_rank_count == servers->context.get_job().local_ranks.size()) {
    servers->pmix.stop_service();
    servers->context.remove_temporary_files();
  }
}

void MpiFrontEnd::on_local_rank_ended(const Job& job, Rank /*rank*/) {
  if (JobServers* servers = find_servers(job.id)) servers->context.check_ended_ranks();
}

void MpiFrontEnd::on_ranks_died(const Job& job, const IndexSet& newly_dead_ranks) {
  if (JobServers* servers = find_servers(job.id)) {
    servers->pmix.get_service().handle_deaths(newly_dead_ranks);
  }
}

void MpiFrontEnd::on_job_removed(const Job& job) { jobs_.erase(job.id); }

MpiFrontEnd::JobServers* MpiFrontEnd::find_servers(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : entry->second.get();
}

}  // namespace banyan
