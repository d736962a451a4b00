#pragma once

#include <map>

#include "core/job/job_table.hpp"
#include "core/mesh/mesh.hpp"
#include "core/store/job_store.hpp"

namespace banyan {

// A node's key-value stores, one per job. Ranks read them with StoreReader.
class Store : private JobObserver {
 public:
  // limit_bytes applies to the sum of the stores.
  Store(Mesh& mesh, JobTable& job_table, SegmentFactory create_segment,
        size_t limit_bytes = SIZE_MAX);

  // Copies `key` and `value`. `rank` sees the value at once, and other ranks after a fence.
  // Returns kLimitExceeded past kMaxKeySize, kMaxValueSize or a store limit. In the last
  // case the next fence that includes `rank` fails too, so the caller may ignore the status.
  Status put_value(JobId job_id, Rank rank, std::string_view key, ByteSpan value,
                   PutKind kind = PutKind::kDroppable);

  // Both return nullptr if the job is unknown, or its segment is released or could not be created.
  const Segment* get_segment(JobId job_id) const;
  JobStore* find_job_store(JobId job_id);

 private:
  void on_job_added(const Job& job) override;
  void on_store_released(const Job& job) override { on_job_removed(job); }
  void on_job_removed(const Job& job) override;

  Mesh& mesh_;
  SegmentFactory create_segment_;
  std::shared_ptr<StoreBudget> budget_;
  std::map<JobId, JobStore> job_stores_;
};

}  // namespace banyan
