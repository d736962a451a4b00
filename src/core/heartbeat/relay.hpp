// A node's part in the heartbeats of one ballot: it forwards each new one to its children, and
// returns the merged answers of its subtree on every link that has delivered it.
#pragma once

#include "core/heartbeat/heartbeat.hpp"
#include "core/heartbeat/peer_links.hpp"

namespace banyan::membership {

class Relay {
 public:
  Relay(const Context& context, PeerLinks& links, Ballot ballot)
      : context_(context), links_(links), ballot_(ballot), answer_timer_(context.scheduler) {}

  Sequence get_sequence() const { return sequence_; }
  TimePoint get_heartbeat_time() const { return heartbeat_time_; }
  // In ascending order.
  const std::vector<NodeIndex>& get_children() const { return children_; }
  // Whether a link that has delivered one of the last rounds is open.
  bool has_upstream_link() const;
  // Whether the link that was first with the newest heartbeat has stalled at one of these calls.
  // Only for a child of the root, whose link has a keepalive.
  bool detect_upstream_stall();
  // Whether a link that has delivered a heartbeat later than `sequence` is stalled.
  bool has_stalled_link_after(Sequence sequence) const;

  // A node that withholds its vote still answers for its descendants.
  void handle_heartbeat(LinkId link, const Heartbeat& heartbeat, const Frame& frame,
                        bool is_granted);
  void handle_answer(const wire::MembershipAnswer& answer);
  // Answers carry the highest `sequence` that this call gets, or a child's answer has.
  void record_rank_failure(Sequence sequence) {
    rank_failure_sequence_ = std::max(rank_failure_sequence_, sequence);
  }
  // In the vote phase: answers carry the newest of the encoded heartbeats that this call gets.
  void add_accepted_heartbeat(const Bytes& encoded_heartbeat) {
    accepted_heartbeat_.add_heartbeat(encoded_heartbeat);
  }
  // On the link that was first with the newest heartbeat.
  void send_upstream(const Frame& frame) const;
  void remove_link(LinkId link) { upstream_links_.erase(link); }

 private:
  // The last heartbeat on a link.
  struct Upstream {
    Sequence sequence = 0;
    bool is_answered = false;
  };

  void forward_heartbeat(const Heartbeat& heartbeat, const Frame& frame);
  void send_answer();

  const Context& context_;
  PeerLinks& links_;
  Ballot ballot_;
  Sequence sequence_ = 0;
  TimePoint heartbeat_time_;
  std::optional<uint64_t> children_epoch_;
  std::vector<NodeIndex> children_;
  bool is_root_child_ = false;
  std::vector<NodeIndex> pending_children_;  // that have not answered sequence_
  SequenceTable answers_;
  Sequence rank_failure_sequence_ = 0;
  NewestHeartbeat accepted_heartbeat_;
  std::map<LinkId, Upstream> upstream_links_;
  LinkId first_link_ = 0;
  bool has_first_link_stalled_ = false;  // a stall in the other direction can last longer
  Timer answer_timer_;
};

}  // namespace banyan::membership
