#include "core/heartbeat/relay.hpp"

#include <algorithm>

#include "core/heartbeat/heartbeat_slicer.hpp"

namespace banyan::membership {

void Relay::handle_heartbeat(LinkId link, const Heartbeat& heartbeat, const Frame& frame,
                             bool is_granted) {
  upstream_links_[link] = {.sequence = heartbeat.sequence};
  if (is_granted) answers_.raise_nodes(IndexSet::from_indexes({context_.self}), heartbeat.sequence);
  if (heartbeat.sequence > sequence_) {
    first_link_ = link;
    has_first_link_stalled_ = false;
    forward_heartbeat(heartbeat, frame);
  }
  if (pending_children_.empty()) {
    send_answer();
  } else {
    answer_timer_.start_unless_pending(kBatchDelay, [this] { send_answer(); });
  }
}

void Relay::forward_heartbeat(const Heartbeat& heartbeat, const Frame& frame) {
  sequence_ = heartbeat.sequence;
  heartbeat_time_ = context_.get_time();
  answers_.erase_before(heartbeat.get_cutoff(kLeaseDuration));
  if (std::exchange(children_epoch_, heartbeat.view.epoch) != heartbeat.view.epoch) {
    const Tree tree = context_.get_heartbeat_tree(heartbeat.view.dead_nodes);
    children_ = tree.get_children(context_.self);
    is_root_child_ = tree.get_parent(context_.self) == kRootNode;
  }
  if (is_root_child_) context_.transport.enable_keepalive(first_link_);
  pending_children_ = children_;
  if (children_.empty()) return;
  HeartbeatSlicer slicer(context_, frame);
  for (const NodeIndex child : children_) links_.send_frame(child, slicer.get_frame(child));
}

void Relay::handle_answer(const wire::MembershipAnswer& answer) {
  if (!std::ranges::binary_search(children_, answer.node())) return;
  record_rank_failure(answer.rank_failure_sequence());
  const IndexSet raised_nodes = answers_.merge_table(
      SequenceTable::from_wire(answer.answers(), {0, context_.get_node_count()}));
  if (answer.sequence() >= sequence_ && std::erase(pending_children_, answer.node()) != 0 &&
      pending_children_.empty()) {
    send_answer();
  } else if (!raised_nodes.empty()) {
    answer_timer_.start_unless_pending(kBatchDelay, [this] { send_answer(); });
  }
}

bool Relay::has_upstream_link() const {
  return std::ranges::any_of(upstream_links_, [&](const auto& entry) {
    return get_round(entry.second.sequence) >= get_round(sequence_) - to_rounds(kSuspicionTimeout);
  });
}

bool Relay::detect_upstream_stall() {
  has_first_link_stalled_ |= context_.transport.is_link_stalled(first_link_);
  return has_first_link_stalled_;
}

bool Relay::has_stalled_link_after(Sequence sequence) const {
  return std::ranges::any_of(upstream_links_, [&](const auto& entry) {
    return entry.second.sequence > sequence && context_.transport.is_link_stalled(entry.first);
  });
}

void Relay::send_answer() {
  answer_timer_.cancel();
  wire::MembershipAnswerT answer;
  answer.node = context_.self;
  answer.ballot = ballot_;
  answer.sequence = sequence_;
  answer.answers = answers_.to_wire();
  if (rank_failure_sequence_ >= sequence_ - get_first_sequence(to_rounds(kDeliveryDeadline))) {
    answer.rank_failure_sequence = rank_failure_sequence_;
  }
  const Frame frame = make_frame(answer, accepted_heartbeat_.get_encoding());
  for (auto& [link, upstream] : upstream_links_) {
    if (!std::exchange(upstream.is_answered, true) || upstream.sequence == sequence_) {
      context_.transport.send_frame(link, frame);
    }
  }
}

void Relay::send_upstream(const Frame& frame) const {
  context_.transport.send_frame(first_link_, frame);
}

}  // namespace banyan::membership
