#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

// The placement of a job's ranks on the tree's nodes. A node may appear in several blocks.
class JobMap {
 public:
  JobMap() = default;
  // Returns nullopt if there is no block, or a block is empty or exceeds a limit in types.hpp.
  static std::optional<JobMap> from_blocks(std::span<const wire::MapBlock> blocks);

  const std::vector<wire::MapBlock>& get_blocks() const { return blocks_; }
  uint32_t get_rank_count() const { return first_ranks_.back(); }
  IndexSet get_all_ranks() const { return IndexSet({0, get_rank_count()}); }
  // The nodes that have a rank.
  const IndexSet& get_all_nodes() const { return nodes_; }
  // `rank` must be less than get_rank_count().
  NodeIndex get_node(Rank rank) const;
  // The consecutive ranks around `rank` that its block puts on the same node.
  IndexRange find_run(Rank rank) const;
  // The node index that ranks see: the index of `node` in get_all_nodes().
  uint32_t get_job_node_index(NodeIndex node) const {
    return (nodes_ & IndexSet({0, node})).size();
  }
  IndexSet get_nodes(const IndexSet& ranks) const;
  // A rank's local rank is its index in the ascending order of its node's ranks.
  IndexSet get_ranks(const IndexSet& nodes) const;
  IndexSet get_ranks(NodeIndex node) const { return get_ranks(IndexSet::from_indexes({node})); }
  // The rank count of each node in get_all_nodes().
  std::vector<uint32_t> count_node_ranks() const;
  uint64_t get_hash() const;

 private:
  size_t find_block_index(Rank rank) const;

  std::vector<wire::MapBlock> blocks_;
  std::vector<Rank> first_ranks_{0};  // one per block, then the rank count
  IndexSet nodes_;
};

// Puts the next rank_count ranks on `node`, in the last block if they continue it.
void append_node_ranks(std::vector<wire::MapBlock>& blocks, NodeIndex node, uint32_t rank_count);

// get_new_index must keep the nodes of a block consecutive.
std::vector<wire::MapBlock> renumber_nodes(
    std::vector<wire::MapBlock> blocks, const std::function<NodeIndex(NodeIndex)>& get_new_index);

}  // namespace banyan
