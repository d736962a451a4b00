// The local puts that a store limit keeps from some nodes, until a fence has told their rank.
#pragma once

#include <map>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"

namespace banyan {

// put_count is JobStore::get_put_count() at the rank's entry into a fence. That fence concerns only
// the puts with a lower index.
class LostPuts {
 public:
  void add_put(Rank rank, uint32_t put_index, const IndexSet& lacking_nodes) {
    put_indexes_[rank][lacking_nodes].insert(put_index);
  }

  // Whether one of `nodes` lacks a put of `rank` with an index below put_count.
  bool has_put(Rank rank, uint32_t put_count, const IndexSet& nodes) const {
    return !select_puts(rank, put_count, nodes).empty();
  }

  // The indexes of the puts for which has_put returns true.
  IndexSet select_puts(Rank rank, uint32_t put_count, const IndexSet& nodes) const {
    IndexSet selected_indexes;
    const auto entry = put_indexes_.find(rank);
    if (entry == put_indexes_.end()) return selected_indexes;
    for (const auto& [lacking_nodes, indexes] : entry->second) {
      if (!(lacking_nodes & nodes).empty()) selected_indexes |= indexes & IndexSet({0, put_count});
    }
    return selected_indexes;
  }

  void erase_puts(Rank rank, uint32_t put_count) {
    const auto entry = put_indexes_.find(rank);
    if (entry == put_indexes_.end()) return;
    for (auto& [nodes, indexes] : entry->second) indexes = indexes - IndexSet({0, put_count});
    std::erase_if(entry->second, [](const auto& puts) { return puts.second.empty(); });
  }

 private:
  std::map<Rank, std::map<IndexSet, IndexSet>> put_indexes_;  // by rank and lacking nodes
};

}  // namespace banyan
