#include "core/collectives/log_replicator.hpp"

namespace banyan {
namespace {

// How long a node waits for the rest of its subtree before it acknowledges for a part of it.
constexpr Duration kPartialAcknowledgementDelay = std::chrono::milliseconds(10);

}  // namespace

LogReplicator::LogReplicator(Mesh& mesh, std::function<void()> on_committed)
    : mesh_(mesh), on_committed_(std::move(on_committed)), timer_(mesh.get_scheduler()) {
  if (!mesh.get_node_table().is_resident()) return;
  mesh.get_dispatcher().add_handler<wire::LogAppend>(
      [this](const Sender& sender, const wire::LogAppend&, const Frame& frame) {
        if (sender.view_epoch != mesh_.get_view().epoch) return;
        send_to_children(frame);
        if (auto entry = LogEntry::from_wire(frame.payload)) {
          staged_entries_.push_back(std::move(*entry));
        }
      });
  mesh.get_dispatcher().add_handler<wire::LogBatchEnd>(
      [this](const Sender& sender, const wire::LogBatchEnd& end, const Frame& frame) {
        if (sender.view_epoch != mesh_.get_view().epoch) return;
        send_to_children(frame);
        store_batch(end);
      });
  mesh.get_dispatcher().add_handler<wire::LogAcknowledgementT>(
      [this](const Sender& sender, const wire::LogAcknowledgementT& acknowledgement) {
        if (sender.view_epoch == mesh_.get_view().epoch &&
            acknowledgement.batch_number == batch_number_) {
          add_holders(IndexSet::from_wire(acknowledgement.holders));
        }
      });
  mesh.add_view_observer([this](const IndexSet&) { handle_view_change(); });
}

void LogReplicator::append_entry(LogEntry entry) {
  staged_entries_.push_back(std::move(entry));
  schedule_batch();
}

void LogReplicator::adopt_log(Log log) {
  log_ = std::move(log);
  log_term_ = mesh_.get_view().get_term();
  schedule_batch();
}

void LogReplicator::set_stable_position(LogPosition position) {
  stable_position_ = position;
  trim_log(log_, position);
}

void LogReplicator::handle_view_change() {
  is_first_batch_of_view_ = true;
  timer_.cancel();
  if (!mesh_.is_root()) {
    staged_entries_.clear();
  } else if (log_term_ == mesh_.get_view().get_term()) {
    open_batch_position_.reset();
    schedule_batch();
  }
}

void LogReplicator::schedule_batch() {
  if (open_batch_position_ || (staged_entries_.empty() && !is_first_batch_of_view_)) return;
  timer_.start_unless_pending({}, [this] { send_batch(); });
}

void LogReplicator::send_batch() {
  const size_t first_index = std::exchange(is_first_batch_of_view_, false) ? 0 : log_.size();
  std::ranges::move(std::exchange(staged_entries_, {}), std::back_inserter(log_));
  for (size_t index = first_index; index < log_.size(); ++index) {
    send_to_children(make_frame(wire::LogAppendT{}, encode_frame(log_[index].envelope)));
  }
  open_batch_position_ = log_.empty() ? committed_position_ : log_.back().position;
  holders_ = {};
  send_to_children(make_frame(wire::LogBatchEndT{.batch_number = ++batch_number_,
                                                 .stable_term = stable_position_.term,
                                                 .stable_sequence = stable_position_.sequence}));
}

void LogReplicator::store_batch(const wire::LogBatchEnd& end) {
  if (std::exchange(is_first_batch_of_view_, false)) log_.clear();
  std::ranges::move(std::exchange(staged_entries_, {}), std::back_inserter(log_));
  trim_log(log_, {end.stable_term(), end.stable_sequence()});
  log_term_ = mesh_.get_view().get_term();
  log_dead_node_count_ = mesh_.get_view().dead_nodes.size();
  batch_number_ = end.batch_number();
  holders_ = {};
  add_holders(IndexSet::from_indexes({mesh_.get_self()}));
}

void LogReplicator::add_holders(const IndexSet& nodes) {
  holders_ |= nodes;
  if (mesh_.is_root()) {
    if (!open_batch_position_ || !mesh_.is_quorum(holders_)) return;
    committed_position_ = *open_batch_position_;
    open_batch_position_.reset();
    schedule_batch();
    on_committed_();
  } else if (mesh_.get_control_children(mesh_.get_all_nodes() - holders_).empty()) {
    send_acknowledgement();
  } else {
    timer_.start_unless_pending(kPartialAcknowledgementDelay, [this] { send_acknowledgement(); });
  }
}

void LogReplicator::send_acknowledgement() {
  timer_.cancel();
  mesh_.send_frame(mesh_.get_control_parent(), Channel::kControl,
                   make_frame(wire::LogAcknowledgementT{.batch_number = batch_number_,
                                                        .holders = holders_.to_wire()}));
}

void LogReplicator::send_to_children(const Frame& frame) {
  for (const NodeIndex child : mesh_.get_control_children(mesh_.get_all_nodes())) {
    mesh_.send_frame(child, Channel::kControl, frame);
  }
}

}  // namespace banyan
