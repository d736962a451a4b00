#pragma once

#include "core/heartbeat/sequence_table.hpp"
#include "core/heartbeat/timing.hpp"
#include "core/topology/view.hpp"

namespace banyan::membership {

// A candidate passes through all three (failover/election.hpp). The first root starts in the last.
enum class Phase : uint8_t { kPreVote, kVote, kElected };

// A term and a phase. Sequences are comparable only within one ballot.
using Ballot = uint64_t;
constexpr Ballot make_ballot(Term term, Phase phase) {
  return get_first_epoch(term) + static_cast<Ballot>(phase);
}

// By node: the one through which the root reaches it.
using RelayMap = std::map<NodeIndex, NodeIndex>;

// The root's whole state of failure detection, which is also the content of each heartbeat. A
// successor continues from the newest one that a majority has.
struct Heartbeat {
  // Returns nullopt if `frame` is not a well-formed heartbeat. Its tables get only `nodes`, so
  // that a node does not pay for the size of the tree. A view with the epoch of `known_view` is
  // copied from there.
  static std::optional<Heartbeat> from_frame(const Frame& frame, IndexRange nodes,
                                             const View& known_view = {});
  Frame to_frame() const;

  Ballot get_ballot() const { return make_ballot(view.get_term(), phase); }
  std::pair<Ballot, Sequence> get_position() const { return {get_ballot(), sequence}; }
  // A successor's view keeps the first epoch of its term until its first commit.
  bool is_view_published() const {
    return view.get_term() == 0 || view.epoch != get_first_epoch(view.get_term());
  }
  bool has_proposal() const { return !proposed_dead_nodes.empty() || proposed_joins; }
  // The lowest sequence of the rounds that began less than `timeout` before the current one.
  Sequence get_cutoff(Duration timeout) const {
    return get_first_sequence(get_round(sequence) - to_rounds(timeout) + 1);
  }

  Phase phase = Phase::kElected;
  Sequence sequence = 0;
  // A quorum has accepted this heartbeat or a later one of the same ballot. 0: none.
  Sequence committed_sequence = 0;
  View view;
  // Dead in the next view, once this is committed. It does not change until then.
  IndexSet proposed_dead_nodes;
  // Likewise its next `joins`. At most one of the two is open.
  std::optional<Joins> proposed_joins;
  // The newest heartbeat that each node has answered. 0 until its first answer.
  SequenceTable answers;
  // When nodes are otherwise known to have run. It defers a declaration, but grants no lease.
  SequenceTable deferrals;
  // The oldest last round of the dead nodes whose deaths some ranks may not have learned yet.
  std::optional<Round> undelivered_round;
  // In a resident tree: the dead and proposed nodes whose ports have refused connections, at least
  // while their leases may last. A firewall refuses them too, so their ranks may be running.
  IndexSet recently_crashed_nodes;
  // Some of the nodes to which the root has no path (PathSearch), and no direct one.
  IndexSet unreached_nodes;
  RelayMap relays;
  // The total by which the roots' waits for a CPU have delayed rounds. It wraps around.
  uint32_t cpu_wait_time_ms = 0;
  // Since committed_sequence, their answers have ended a silence that no outage explains. A
  // successor may lack those answers.
  IndexSet returning_nodes;
};

// Merges the payloads of votes.
class NewestHeartbeat {
 public:
  // Ignores anything but an encoded heartbeat that is newer than the previous ones.
  void add_heartbeat(const Bytes& encoded_heartbeat);
  // Empty before the first one.
  const Bytes& get_encoding() const { return encoding_; }

 private:
  Bytes encoding_;
  std::pair<Ballot, Sequence> position_;
};

}  // namespace banyan::membership
