#include "core/groups/group_coordinator.hpp"

#include "core/base/host_list_encoding.hpp"
#include "core/control/record_key.hpp"

namespace banyan {
namespace {

// The nodes of a job report their exits one by one.
constexpr std::chrono::milliseconds kExitBatchInterval{100};

std::string get_record_key(JobId job_id, JobId remote_job_id) {
  return make_record_key(make_record_key("watch/", job_id), remote_job_id);
}

wire::RemoteJobStateT make_state(const Job& job) {
  return {.remote_job_id = job.id,
          .dead_ranks = job.get_failed_ranks().to_wire(),
          .ended_ranks = (job.dead_ranks | job.finished_ranks).to_wire(),
          .unreachable_ranks = job.dead_ranks.to_wire()};
}

}  // namespace

GroupCoordinator::GroupCoordinator(ControlTree& tree, JobTable& job_table,
                                   std::function<std::string(NodeIndex)> get_host_name)
    : tree_(tree), job_table_(job_table), get_host_name_(std::move(get_host_name)) {
  job_table.add_observer(*this);
  tree.reporter.get_dispatcher().add_handler<wire::WatchRemoteJobT>(
      [this](NodeIndex origin, const wire::WatchRemoteJobT& request) {
        add_watch(origin, request);
      });
  tree.reducer.get_dispatcher().add_handler<wire::GroupFenceVoteT>(
      [this](const VoteKey& key, const wire::GroupFenceVoteT& vote) { decide_fence(key, vote); });
}

void GroupCoordinator::restore_watches() {
  for (const auto& [key, record] : tree_.records.get_records()) {
    if (const auto watch = unpack_header<wire::JobWatchT>(record.frame)) {
      watchers_[watch->remote_job_id][watch->job_id] = IndexSet::from_wire(watch->nodes);
    }
  }
}

void GroupCoordinator::add_watch(NodeIndex origin, const wire::WatchRemoteJobT& request) {
  const Job* job = job_table_.find_job(request.job_id);
  if (job == nullptr) return;
  wire::RemoteJobDescriptionT description;
  description.job_id = job->id;
  const Job* remote_job = job_table_.find_job(request.remote_job_id);
  if (remote_job == nullptr) {
    description.state = std::make_unique<wire::RemoteJobStateT>(
        wire::RemoteJobStateT{.remote_job_id = request.remote_job_id, .is_removed = true});
    tree_.announcer.announce_frame(IndexSet::from_indexes({origin}), make_frame(description));
    return;
  }
  const IndexSet& nodes = job->map.get_all_nodes();
  if (!watchers_[remote_job->id].try_emplace(job->id, nodes).second) return;
  tree_.records.set_record(
      get_record_key(job->id, remote_job->id),
      make_frame(wire::JobWatchT{
          .job_id = job->id, .remote_job_id = remote_job->id, .nodes = nodes.to_wire()}));
  description.spec = std::make_unique<wire::JobSpecT>(describe_job(*remote_job));
  description.state = std::make_unique<wire::RemoteJobStateT>(make_state(*remote_job));
  tree_.announcer.announce_frame(nodes, make_frame(description));
}

wire::JobSpecT GroupCoordinator::describe_job(const Job& job) const {
  wire::JobSpecT spec = job.spec;
  spec.environment.clear();
  spec.broadcast_files.clear();
  for (const auto& program : spec.programs) program->environment.clear();
  if (spec.host_names.empty()) {  // a restored job lacks them
    std::vector<std::string> names;
    for (const NodeIndex node : job.map.get_all_nodes().to_vector()) {
      names.push_back(get_host_name_(node));
    }
    spec.host_names = encode_host_list(names);
  }
  return spec;
}

void GroupCoordinator::announce_state(const wire::RemoteJobStateT& state) {
  const auto watchers = watchers_.find(state.remote_job_id);
  if (watchers == watchers_.end()) return;
  IndexSet recipients;
  for (const auto& [job_id, nodes] : watchers->second) recipients |= nodes;
  if (!recipients.empty()) tree_.announcer.announce_frame(recipients, make_frame(state));
}

void GroupCoordinator::on_ranks_died(const Job& job, const IndexSet& /*newly_dead_ranks*/) {
  if (!watchers_.contains(job.id)) return;
  announce_state(make_state(job));
  tree_.announcer.expedite_last_announcement();
}

void GroupCoordinator::on_ranks_finished(const Job& job) {
  if (!watchers_.contains(job.id)) return;
  jobs_with_unannounced_exits_.insert(job.id);
  exit_timer_.start_unless_pending(kExitBatchInterval, [this] {
    for (const JobId job_id : std::exchange(jobs_with_unannounced_exits_, {})) {
      announce_state(make_state(*job_table_.find_job(job_id)));
    }
  });
}

void GroupCoordinator::on_job_removed(const Job& job) {
  jobs_with_unannounced_exits_.erase(job.id);
  for (auto& [remote_job_id, watchers] : watchers_) {
    if (watchers.erase(job.id) != 0) {
      tree_.records.erase_record(get_record_key(job.id, remote_job_id));
    }
  }
  if (!watchers_.contains(job.id)) return;
  wire::RemoteJobStateT state = make_state(job);
  state.is_removed = true;
  announce_state(state);
  for (const auto& [job_id, nodes] : watchers_.at(job.id)) {
    tree_.records.erase_record(get_record_key(job_id, job.id));
  }
  watchers_.erase(job.id);
}

// If a member has ended, the announcement of that fails the fence on all nodes.
void GroupCoordinator::decide_fence(const VoteKey& key, const wire::GroupFenceVoteT& vote) {
  IndexSet nodes;
  for (const auto& [job_id, ranks] : decode_members(vote.members)) {
    const Job* job = job_table_.find_job(job_id);
    if (job == nullptr ||
        !(job->map.get_all_ranks() - job->dead_ranks - job->finished_ranks).contains(ranks)) {
      return;
    }
    nodes |= job->map.get_nodes(ranks);
  }
  tree_.announcer.announce_frame(
      nodes, make_frame(wire::GroupFenceSucceededT{
                 .job_id = key.job_id, .subject = key.subject, .sequence = key.sequence}));
}

}  // namespace banyan
