// The slots that spawned jobs may borrow.
#pragma once

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"

namespace banyan {

class SlotPool {
 public:
  virtual ~SlotPool() = default;
  // The live nodes without the spares, and the spares.
  virtual IndexSet get_live_nodes() const = 0;
  virtual IndexSet get_reserve_nodes() const = 0;
  virtual const IndexSet& get_drained_nodes() const = 0;
  // The most ranks, of all jobs, that a child may bring the node to. kMaxRanksPerNode: no limit.
  virtual uint32_t get_child_slot_count(NodeIndex node) const = 0;
  // The slots in use.
  virtual uint32_t get_rank_count(NodeIndex node) const = 0;
  virtual void borrow_slots(NodeIndex node, uint32_t count) = 0;
  virtual void return_slots(NodeIndex node, uint32_t count) = 0;
};

}  // namespace banyan
