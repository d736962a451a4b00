// PMI-1's key space, whose keys have no owner, on top of the store, whose keys have one.
//
// A node packs its ranks' puts into batches, numbered from 0 and stored under its lowest rank. The
// first get after a barrier adds every node's new batches to a hash table, so a node does constant
// work per key and per node, and none at all if its ranks read nothing.
#pragma once

#include "pmi/job_context.hpp"
#include "rank_abi/store_reader.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

class Pmi1KeySpace {
 public:
  explicit Pmi1KeySpace(JobContext& context);

  void put_value(std::string_view key, std::string_view value);
  void enter_barrier(Rank rank, JobContext::Continuation on_completed);
  // Sees the puts before the last barrier. The result is valid until the next call.
  std::optional<std::string_view> find_value(std::string_view key);

 private:
  struct Source {
    Rank leader = 0;
    uint64_t indexed_batch_count = 0;
  };
  struct Slot {
    uint32_t batch_index = 0;
    uint16_t key_index = 0;
    uint16_t tag = 0;  // part of the key's hash; 0 if the slot is empty
  };

  void store_open_batch();
  void index_new_batches();
  void index_batch(uint32_t batch_index);
  // Returns the slot of `key`, or the empty slot for it.
  Slot& find_slot(std::string_view key, uint64_t hash);

  JobContext& context_;
  wire::pmi::KeyValueBatchT open_batch_;
  std::vector<std::string> open_values_;
  std::string found_value_;
  uint64_t stored_batch_count_ = 0;
  uint64_t barrier_entry_count_ = 0;  // over all local ranks and barriers
  uint64_t completed_barrier_count_ = 0;
  uint64_t indexed_barrier_count_ = 0;
  std::vector<Source> sources_;
  std::vector<const wire::pmi::KeyValueBatch*> batches_;  // in the segment
  size_t put_count_ = 0;                                  // of batches_
  std::vector<Slot> slots_{Slot{}};  // linear probing; the size is a power of two
};

}  // namespace banyan::pmi
