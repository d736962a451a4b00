#pragma once

#include <optional>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "wire/membership_generated.h"

namespace banyan::membership {

// Numbers the heartbeats. The upper bits are the round, and the others count its extra heartbeats.
using Sequence = int64_t;
using Round = int64_t;

inline constexpr Sequence kSequencesPerRound = 1 << 16;
constexpr Round get_round(Sequence sequence) { return sequence / kSequencesPerRound; }
constexpr Sequence get_first_sequence(Round round) { return round * kSequencesPerRound; }
// For a value from a peer. Arithmetic on a valid one cannot overflow.
constexpr bool is_valid_sequence(Sequence sequence) {
  return sequence >= 0 && sequence < Sequence{1} << 60;
}

// One number per node, which only grows. Adjacent nodes with the same number share an entry, so the
// size of a healthy tree's table does not depend on the node count.
class SequenceTable {
 public:
  using WireGroups = flatbuffers::Vector<flatbuffers::Offset<wire::SequenceGroup>>;

  // Omits invalid sequences, and nodes that are not in `nodes`. `groups` may be null.
  static SequenceTable from_wire(const WireGroups* groups, IndexRange nodes);
  // `ignored_nodes` get whichever numbers keep the encoding short.
  std::vector<std::unique_ptr<wire::SequenceGroupT>> to_wire(
      const IndexSet& ignored_nodes = {}) const;

  // Both return the nodes whose number has grown.
  IndexSet raise_nodes(const IndexSet& nodes, Sequence sequence);
  IndexSet merge_table(const SequenceTable& other);
  void erase_before(Sequence sequence);

  SequenceTable select_nodes(const IndexSet& nodes) const;
  SequenceTable omit_node(NodeIndex node) const;
  std::optional<Sequence> find_sequence(NodeIndex node) const;
  std::optional<Sequence> find_max_sequence() const;
  IndexSet find_nodes_since(Sequence min_sequence) const;
  // The highest number that at least `node_count` members of `nodes` have reached.
  std::optional<Sequence> find_common_sequence(const IndexSet& nodes, uint32_t node_count) const;

 private:
  struct Run {
    IndexRange nodes;
    Sequence sequence;
  };

  void append_run(const Run& run);

  std::vector<Run> runs_;  // ascending, disjoint and not empty
};

}  // namespace banyan::membership
