#include "core/control/log_replicator.hpp"

#include "core/base/invariant.hpp"

namespace banyan {
namespace {

// How long a node waits for the rest of its subtree before it acknowledges for a part of it.
constexpr Duration kPartialAcknowledgementDelay = std::chrono::milliseconds(10);

}  // namespace

LogReplicator::LogReplicator(Mesh& mesh, std::function<void()> on_committed)
    : mesh_(mesh), on_committed_(std::move(on_committed)) {
  if (!mesh.get_node_table().is_resident()) return;
  if (!mesh.is_root()) {
    parent_ = mesh.get_control_parent();
    mesh.get_dispatcher().add_handler<wire::LogSegmentT>(
        [this](const Sender& sender, const wire::LogSegmentT& header, const Frame& frame) {
          if (get_epoch_term(sender.view_epoch) != mesh_.get_view().get_term()) return;
          handle_segment(sender.node, header, frame);
        });
  }
  for (const NodeIndex child : mesh.get_control_children(mesh.get_all_nodes())) {
    followers_.try_emplace(child);
  }
  mesh.get_dispatcher().add_handler<wire::LogProbe>([](const Sender&, const wire::LogProbe&) {});
  mesh.get_dispatcher().add_handler<wire::LogAcknowledgementT>(
      [this](const Sender& sender, const wire::LogAcknowledgementT& acknowledgement) {
        if (sender.view_epoch != mesh_.get_view().epoch) return;
        handle_acknowledgement(sender.node, acknowledgement);
      });
  mesh.add_view_observer(std::bind_front(&LogReplicator::handle_view_change, this));
}

void LogReplicator::adopt_log(const std::vector<LogSegment>& segments) {
  for (const LogSegment& segment : segments) log_.store_segment(segment);
  next_index_ = log_.get_first_index() + log_.get_segments().size();
  if (segments.empty()) return;
  // The last batch may be uncommitted, unless further nodes have been promoted since.
  const wire::LogSegmentT& header = segments.back().header;
  committed_voter_end_ =
      header.voter_end == mesh_.get_voter_end() ? header.previous_voter_end : header.voter_end;
}

void LogReplicator::append_batch(std::vector<LogSegment> segments, uint64_t first_index) {
  check_invariant(!open_position_, "one batch is open at a time");
  const View& view = mesh_.get_view();
  segments.back().header.first_index = first_index;
  for (LogSegment& segment : segments) {
    const LogSegment* previous_segment = log_.find_segment(next_index_ - 1);
    wire::LogSegmentT& header = segment.header;
    header.term = view.get_term();
    header.index = next_index_++;
    header.previous_term = previous_segment == nullptr ? 0 : previous_segment->header.term;
    header.committed_index = log_.get_committed_index();
    header.voter_end = mesh_.get_voter_end();
    header.previous_voter_end = committed_voter_end_;
    header.live_node_count = (IndexSet({0, header.voter_end}) - view.dead_nodes).size();
    segment.write_time = mesh_.get_scheduler().get_time();
    log_.store_segment(std::move(segment));
  }
  open_position_ = {view.get_term(), next_index_ - 1};
  holders_ = {};
  summary_handler_ = {};
  is_serving_ = true;
  for (auto& [child, follower] : followers_) send_segments(child, follower);
}

void LogReplicator::handle_view_change(const IndexSet& newly_dead_nodes) {
  const bool has_new_root = newly_dead_nodes.contains(kRootNode);
  if (has_new_root) next_index_ = log_.get_committed_index() + 1;
  if (has_new_root || summary_handler_) {
    is_serving_ = false;
    followers_.clear();
  }
  const std::vector<NodeIndex> children = mesh_.get_control_children(mesh_.get_all_nodes());
  std::erase_if(followers_, [&](const auto& entry) {
    return !std::ranges::binary_search(children, entry.first);
  });
  for (const NodeIndex child : children) {
    mesh_.send_frame(child, Channel::kControl, make_frame(wire::LogProbeT{}));
  }
  if (mesh_.is_root()) return;
  const NodeIndex previous_parent = std::exchange(parent_, mesh_.get_control_parent());
  if (parent_ != previous_parent && !has_new_root) report_next_index();
  unsent_summaries_.clear();
  acknowledgement_timer_.cancel();
  // Deferred, so that the summary follows the reports that the other observers send again.
  view_timer_.start({}, [this] { report_summary(); });
}

void LogReplicator::handle_segment(NodeIndex sender, const wire::LogSegmentT& header,
                                   const Frame& frame) {
  const bool is_new = header.index >= next_index_;
  if (is_new) {
    log_.store_segment(LogSegment::from_wire(header, frame, mesh_.get_scheduler().get_time()));
    next_index_ = header.index + 1;
    is_serving_ = true;
    for (auto& [child, follower] : followers_) send_segments(child, follower);
  }
  if (is_new && header.first_index != 0) {
    report_summary();
  } else if (sender == parent_) {
    report_next_index();
  }
}

void LogReplicator::send_segments(NodeIndex child, Follower& follower) {
  follower.next_index = std::max(follower.next_index, log_.get_first_index());
  while (is_serving_ && follower.next_index < next_index_ && follower.window_bytes < kWindowBytes) {
    Frame frame =
        log_.find_segment(follower.next_index)->to_frame(mesh_.get_scheduler().get_time());
    follower.window_bytes += get_encoded_size(frame);
    follower.window.emplace_back(follower.next_index++, get_encoded_size(frame));
    mesh_.send_frame(child, Channel::kControl, std::move(frame));
  }
}

void LogReplicator::handle_acknowledgement(NodeIndex sender,
                                           const wire::LogAcknowledgementT& acknowledgement) {
  Follower& follower = followers_[sender];
  follower.next_index = std::max(follower.next_index, acknowledgement.next_index);
  while (!follower.window.empty() && follower.window.front().first < acknowledgement.next_index) {
    follower.window_bytes -= follower.window.front().second;
    follower.window.pop_front();
  }
  send_segments(sender, follower);

  for (const auto& log : acknowledgement.logs) {
    add_holders({{log->term, log->index}, log->first_index, log->live_node_count, log->voter_end},
                IndexSet::from_wire(log->nodes));
  }
  if (mesh_.is_root() || acknowledgement.logs.empty()) return;
  const bool is_current =
      acknowledgement.covers_subtree && (!is_serving_ || acknowledgement.next_index >= next_index_);
  if (is_current && pending_children_.erase(sender) != 0 && pending_children_.empty()) {
    send_acknowledgement();
  } else {
    schedule_acknowledgement();
  }
}

void LogReplicator::report_summary() {
  view_timer_.cancel();
  unsent_summaries_[log_.get_summary()].insert(mesh_.get_self());
  const std::vector<NodeIndex> children = mesh_.get_control_children(mesh_.get_all_nodes());
  pending_children_ = {children.begin(), children.end()};
  children.empty() ? send_acknowledgement() : schedule_acknowledgement();
}

void LogReplicator::add_holders(const LogSummary& summary, const IndexSet& nodes) {
  if (summary_observer_ && !summary_handler_) summary_observer_(summary, nodes);
  if (!mesh_.is_root()) {
    unsent_summaries_[summary] |= nodes;
  } else if (summary_handler_) {
    SummaryHandler{summary_handler_}(summary, nodes);  // a copy, because it may append a batch
  } else if (summary.position == open_position_ && summary.first_index != 0) {
    holders_ |= nodes;
    for (const NodeIndex voter_end : {summary.voter_end, committed_voter_end_}) {
      if (std::is_lt(compare_sides(holders_, voter_end, mesh_.get_view().dead_nodes))) return;
    }
    committed_voter_end_ = summary.voter_end;
    log_.commit_batch(summary.position.sequence);
    open_position_.reset();
    on_committed_();
  }
}

void LogReplicator::schedule_acknowledgement() {
  acknowledgement_timer_.start_unless_pending(kPartialAcknowledgementDelay,
                                              [this] { send_acknowledgement(); });
}

void LogReplicator::send_acknowledgement() {
  acknowledgement_timer_.cancel();
  wire::LogAcknowledgementT acknowledgement;
  acknowledgement.next_index = next_index_;
  acknowledgement.covers_subtree = pending_children_.empty();
  for (const auto& [summary, nodes] : std::exchange(unsent_summaries_, {})) {
    acknowledgement.logs.push_back(std::make_unique<wire::LogHoldersT>(
        wire::LogHoldersT{.term = summary.position.term,
                          .index = summary.position.sequence,
                          .first_index = summary.first_index,
                          .live_node_count = summary.live_node_count,
                          .voter_end = summary.voter_end,
                          .nodes = nodes.to_wire()}));
  }
  mesh_.send_frame(parent_, Channel::kControl, make_frame(acknowledgement));
}

void LogReplicator::report_next_index() {
  wire::LogAcknowledgementT acknowledgement;
  acknowledgement.next_index = next_index_;
  mesh_.send_frame(parent_, Channel::kControl, make_frame(acknowledgement));
}

}  // namespace banyan
