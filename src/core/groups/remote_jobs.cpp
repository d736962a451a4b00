#include "core/groups/remote_jobs.hpp"

namespace banyan {

RemoteJobs::RemoteJobs(ControlTree& tree, JobTable& job_table)
    : tree_(tree), job_table_(job_table) {
  job_table.add_observer(*this);
  Dispatcher<>& announcements = tree.announcer.get_dispatcher();
  announcements.add_handler<wire::RemoteJobDescriptionT>(
      [this](const auto& description) { add_description(description); });
  announcements.add_handler<wire::RemoteJobStateT>([this](const auto& state) {
    for (const auto& [job_id, watcher] : watchers_) {
      if (watcher.jobs.contains(state.remote_job_id)) update_state(job_id, state);
    }
  });
}

void RemoteJobs::watch_job(JobId job_id, JobId remote_job_id, Completion completion) {
  if (const RemoteJob* remote_job = find_job(job_id, remote_job_id)) {
    completion(*remote_job);
    return;
  }
  auto& completions = watchers_[job_id].completions[remote_job_id];
  completions.push_back(std::move(completion));
  if (completions.size() > 1) return;
  tree_.reporter.send_report(
      make_frame(wire::WatchRemoteJobT{.job_id = job_id, .remote_job_id = remote_job_id}));
}

const RemoteJob* RemoteJobs::find_job(JobId job_id, JobId remote_job_id) const {
  const auto watcher = watchers_.find(job_id);
  if (watcher == watchers_.end()) return nullptr;
  const auto entry = watcher->second.jobs.find(remote_job_id);
  return entry == watcher->second.jobs.end() ? nullptr : &entry->second;
}

void RemoteJobs::add_description(const wire::RemoteJobDescriptionT& description) {
  if (job_table_.find_job(description.job_id) == nullptr) return;
  const JobId id = description.state->remote_job_id;
  RemoteJob& remote_job = watchers_[description.job_id].jobs[id];
  remote_job.id = id;
  if (description.spec && !remote_job.spec) {
    remote_job.spec = *description.spec;
    remote_job.map = JobMap::from_blocks(description.spec->map).value_or(JobMap());
  }
  update_state(description.job_id, *description.state);
}

void RemoteJobs::update_state(JobId job_id, const wire::RemoteJobStateT& state) {
  Watcher& watcher = watchers_.at(job_id);
  RemoteJob& remote_job = watcher.jobs.at(state.remote_job_id);
  remote_job.dead_ranks |= IndexSet::from_wire(state.dead_ranks);
  remote_job.ended_ranks |= IndexSet::from_wire(state.ended_ranks);
  remote_job.unreachable_ranks |= IndexSet::from_wire(state.unreachable_ranks);
  const bool is_removal = state.is_removed && !std::exchange(remote_job.is_removed, true);
  for (const Observer& observer : observers_) observer(job_id, remote_job);
  if (auto entry = watcher.completions.extract(remote_job.id)) {
    for (const Completion& completion : entry.mapped()) completion(remote_job);
  }
  if (!is_removal) return;
  if (remote_job.retention == ValueRetention::kDropped) {
    watcher.jobs.erase(state.remote_job_id);
  } else if (remote_job.retention == ValueRetention::kEvictable) {
    watcher.evictable_job_ids.push_back(remote_job.id);
  }
}

void RemoteJobs::store_value(JobId job_id, const GroupValue& value) {
  RemoteJob& remote_job = watchers_.at(job_id).jobs.at(value.job_id);
  remote_job.retention = ValueRetention::kKept;
  const auto [entry, is_new] = remote_job.values.try_emplace({value.rank, value.key}, value);
  if (!is_new) {
    if (value.version <= entry->second.version) return;
    remote_job.value_bytes -= std::exchange(entry->second, value).get_size_bytes();
  }
  remote_job.value_bytes += value.get_size_bytes();
}

size_t RemoteJobs::count_added_bytes(JobId job_id, const GroupValue& value) const {
  const size_t size_bytes = value.get_size_bytes();
  const RemoteJob* remote_job = find_job(job_id, value.job_id);
  if (remote_job == nullptr) return size_bytes;
  const auto entry = remote_job->values.find({value.rank, value.key});
  if (entry == remote_job->values.end()) return size_bytes;
  return size_bytes - std::min(size_bytes, entry->second.get_size_bytes());
}

size_t RemoteJobs::get_value_bytes(JobId job_id) const {
  const auto watcher = watchers_.find(job_id);
  if (watcher == watchers_.end()) return 0;
  size_t size_bytes = 0;
  for (const auto& [id, remote_job] : watcher->second.jobs) size_bytes += remote_job.value_bytes;
  return size_bytes;
}

void RemoteJobs::set_retention(JobId job_id, JobId remote_job_id, ValueRetention retention) {
  if (find_job(job_id, remote_job_id) == nullptr) return;
  watchers_.at(job_id).jobs.at(remote_job_id).retention = retention;
}

bool RemoteJobs::evict_values(JobId job_id) {
  const auto watcher = watchers_.find(job_id);
  if (watcher == watchers_.end() || watcher->second.evictable_job_ids.empty()) return false;
  watcher->second.jobs.erase(watcher->second.evictable_job_ids.front());
  watcher->second.evictable_job_ids.pop_front();
  return true;
}

size_t RemoteJobs::get_record_count() const {
  size_t count = 0;
  for (const auto& [job_id, watcher] : watchers_) {
    count += watcher.jobs.size() + watcher.completions.size();
  }
  return count;
}

}  // namespace banyan
