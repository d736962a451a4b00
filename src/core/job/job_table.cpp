#include "core/job/job_table.hpp"

#include <algorithm>

namespace banyan {

const Job* JobTable::find_job(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

IndexSet JobTable::get_entered_ranks(JobId job_id) const {
  IndexSet ranks;
  for (const JobObserver* observer : observers_) ranks |= observer->get_entered_ranks(job_id);
  return ranks;
}

const Job* JobTable::add_job(const wire::JobSpecT& spec, bool is_restored) {
  auto map = JobMap::from_blocks(spec.map);
  if (!map || jobs_.contains(spec.job_id)) return nullptr;
  Job& job = jobs_[spec.job_id];
  job.id = spec.job_id;
  job.spec = spec;
  job.map = std::move(*map);
  if (self_ == kRootNode) {
    const uint32_t shared_rank_count = update_rank_counts(job.map, 1);
    if (!is_restored) job.spec.shared_rank_count = shared_rank_count;
  }
  IndexSet local_ranks = job.map.get_ranks(self_);
  if (!local_ranks.empty()) job.first_node_rank = find_free_node_ranks(local_ranks.size());
  job.local_ranks = std::move(local_ranks);
  for (JobObserver* observer : observers_) observer->on_job_added(job);
  return &job;
}

uint32_t JobTable::find_free_node_ranks(uint32_t rank_count) const {
  std::vector<IndexRange> ranges;
  for (const auto& [job_id, job] : jobs_) {
    if (job.exited_local_ranks == job.local_ranks) continue;
    ranges.push_back({job.first_node_rank, job.first_node_rank + job.local_ranks.size()});
  }
  std::ranges::sort(ranges);
  uint32_t first = 0;
  for (const IndexRange range : ranges) {
    if (range.first >= first + rank_count) break;
    first = range.end;
  }
  return first;
}

void JobTable::finalize_local_rank(JobId job_id, Rank rank) {
  Job& job = jobs_.at(job_id);
  if (job.ended_local_ranks.contains(rank)) return;
  job.ended_local_ranks.insert(rank);
  for (JobObserver* observer : observers_) observer->on_local_rank_ended(job, rank);
}

void JobTable::mark_local_rank_dead(JobId job_id, Rank rank) {
  Job& job = jobs_.at(job_id);
  job.ended_local_ranks.insert(rank);
  job.dead_local_ranks.insert(rank);
  for (JobObserver* observer : observers_) observer->on_local_rank_ended(job, rank);
}

void JobTable::end_local_rank(JobId job_id, Rank rank, bool is_dead) {
  Job& job = jobs_.at(job_id);
  if (job.exited_local_ranks.contains(rank)) return;
  job.exited_local_ranks.insert(rank);
  job.ended_local_ranks.insert(rank);
  if (is_dead) job.dead_local_ranks.insert(rank);
  for (JobObserver* observer : observers_) observer->on_local_rank_ended(job, rank);
}

void JobTable::add_dead_ranks(JobId job_id, const IndexSet& newly_dead_ranks,
                              const IndexSet& finished_ranks) {
  Job& job = jobs_.at(job_id);
  job.dead_ranks |= newly_dead_ranks;
  job.finished_lost_ranks |= newly_dead_ranks & finished_ranks;
  if (!finished_ranks.contains(newly_dead_ranks)) ++job.dead_ranks_epoch;
  if (self_ != kRootNode) job.encoded_failed_ranks = job.get_failed_ranks().to_wire();
  for (JobObserver* observer : observers_) observer->on_ranks_died(job, newly_dead_ranks);
}

void JobTable::add_finished_ranks(JobId job_id, const IndexSet& ranks) {
  Job& job = jobs_.at(job_id);
  if (job.finished_ranks.contains(ranks)) return;
  job.finished_ranks |= ranks;
  for (JobObserver* observer : observers_) observer->on_ranks_finished(job);
}

void JobTable::release_store(JobId job_id) {
  const Job* job = find_job(job_id);
  if (job == nullptr) return;
  for (size_t index = observers_.size(); index-- > 0;) observers_[index]->on_store_released(*job);
}

void JobTable::remove_job(JobId job_id) {
  const Job& job = jobs_.at(job_id);
  for (size_t index = observers_.size(); index-- > 0;) observers_[index]->on_job_removed(job);
  if (self_ == kRootNode) update_rank_counts(job.map, -1);
  jobs_.erase(job_id);
}

uint32_t JobTable::update_rank_counts(const JobMap& map, int sign) {
  const auto& blocks = map.get_blocks();
  const auto get_counts = [this](const wire::MapBlock& block) {
    const size_t end = size_t{block.first_node()} + block.node_count();
    rank_counts_.resize(std::max(rank_counts_.size(), end));
    return std::span(rank_counts_).subspan(block.first_node(), block.node_count());
  };
  const bool is_shared = std::ranges::any_of(
      blocks, [&](const wire::MapBlock& block) { return std::ranges::max(get_counts(block)) > 0; });
  uint32_t max_count = 0;
  for (const wire::MapBlock& block : blocks) {
    for (uint32_t& count : get_counts(block)) {
      count += sign * block.ranks_per_node();
      max_count = std::max(max_count, count);
    }
  }
  return is_shared ? max_count : 0;
}

}  // namespace banyan
