// PMI-1's key space on one node. rank_abi/pmi1_records.hpp has the format of its values.
//
// A key that names its owner needs no index, and its value moves only to the nodes that read it.
// A node lists its ranks' other keys in batches, numbered from 0 and stored under its lowest rank,
// and makes the job's fences collect them. The first get after a barrier adds every node's new
// batches to a hash table.
#pragma once

#include <unordered_map>

#include "pmi/job_context.hpp"
#include "rank_abi/pmi1_records.hpp"
#include "wire/pmi1_generated.h"

namespace banyan::pmi {

// Every key is shorter than pmi1::kKeyCapacity, and every value than value_capacity.
class Pmi1KeySpace {
 public:
  Pmi1KeySpace(JobContext& context, size_t value_capacity);

  void put_value(Rank rank, std::string_view key, std::string_view value);
  void enter_barrier(Rank rank, JobContext::Continuation on_completed);
  // The ranks that must be fetched before find_value(key).
  IndexSet find_stale_owners(std::string_view key);
  // Sees the puts before the last barrier, given the `copies` of that fetch. The result is valid
  // until the next call.
  std::optional<std::string_view> find_value(std::string_view key, const RecordCopies& copies);
  // Whether a key of a batch names a rank, which may hold an outdated value of it.
  bool has_misleading_keys();

 private:
  struct Source {
    Rank leader = 0;
    uint64_t indexed_batch_count = 0;
  };

  // The result covers only the present records, because the segment's mapping moves as it grows.
  StoreReader get_store() const;
  void store_open_batch();
  void index_new_batches();
  void index_batch(const wire::pmi::KeyBatch& batch);
  pmi1::OwnerCandidates find_owner_candidates(std::string_view key);

  JobContext& context_;
  uint32_t rank_count_;
  wire::pmi::KeyBatchT open_batch_;
  std::vector<uint8_t> record_;
  std::vector<char> found_value_;
  uint64_t stored_batch_count_ = 0;
  uint64_t barrier_entry_count_ = 0;  // over all local ranks and barriers
  uint32_t completed_barrier_count_ = 0;
  uint32_t indexed_barrier_count_ = 0;
  std::vector<Source> sources_;
  std::unordered_map<std::string_view, pmi1::PutOrder> listed_keys_;  // the keys are in the segment
  bool has_misleading_keys_ = false;
};

}  // namespace banyan::pmi
