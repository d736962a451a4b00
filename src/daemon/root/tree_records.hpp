#pragma once

#include "core/collectives/record_store.hpp"
#include "wire/resident_generated.h"

namespace banyan {

// What the client service keeps in the RecordStore, and so across the loss of a root.
class TreeRecords {
 public:
  explicit TreeRecords(RecordStore& store) : store_(store) {}

  void save_description(const wire::TreeDescriptionT& description);
  // Throws std::runtime_error if none was saved.
  wire::TreeDescriptionT load_description() const;

  void mark_detached(JobId job_id);
  bool is_detached(JobId job_id) const;
  // Keeps the first JobFinished of a detached job, and evicts the oldest result beyond a limit.
  void save_result(JobId job_id, const Frame& result);
  const Frame* find_result(JobId job_id) const;

 private:
  void evict_oldest_result();

  RecordStore& store_;
};

}  // namespace banyan
