#include "core/store/store.hpp"

namespace banyan {

Store::Store(Mesh& mesh, JobTable& job_table, SegmentFactory create_segment, size_t limit_bytes)
    : mesh_(mesh),
      create_segment_(std::move(create_segment)),
      budget_(std::make_shared<StoreBudget>(limit_bytes)) {
  job_table.add_observer(*this);
}

Status Store::put_value(JobId job_id, Rank rank, std::string_view key, ByteSpan value,
                        PutKind kind) {
  JobStore* job_store = find_job_store(job_id);
  return job_store == nullptr ? Status::kDisconnected
                              : job_store->put_value(rank, key, value, kind);
}

const Segment* Store::get_segment(JobId job_id) const {
  const auto entry = job_stores_.find(job_id);
  return entry == job_stores_.end() ? nullptr : &entry->second.get_segment();
}

JobStore* Store::find_job_store(JobId job_id) {
  const auto entry = job_stores_.find(job_id);
  return entry == job_stores_.end() ? nullptr : &entry->second;
}

void Store::on_job_added(const Job& job) {
  const uint32_t rank_count = job.map.get_rank_count();
  auto segment = create_segment_(JobStore::get_fixed_bytes(rank_count), job.spec.store_limit_bytes,
                                 rank_count);
  if (!segment) return;
  segment->expect_readers(job.local_ranks.size());
  job_stores_.try_emplace(job.id, std::move(segment), rank_count, mesh_.get_self(), budget_,
                          job.map.get_all_nodes());
}

// One unacknowledged frame would keep the whole segment allocated, outside the budget.
void Store::on_job_removed(const Job& job) {
  // Copies take up to 256 KiB of heap per peer, which is no gain for a smaller store.
  constexpr size_t kMinCopiedStoreBytes = size_t{1} << 20;
  const auto entry = job_stores_.extract(job.id);
  if (entry && entry.mapped().get_reserved_bytes() >= kMinCopiedStoreBytes) {
    const Segment& segment = entry.mapped().get_segment();
    mesh_.copy_retained_payloads(
        [&](const Bytes& payload) { return segment.contains_address(payload.data()); });
  }
}

}  // namespace banyan
