#include "core/collectives/announcer.hpp"

namespace banyan {
namespace {

// Bounds the log, and so what a view change sends again, at the cost of one ballot per interval.
constexpr size_t kCheckpointIntervalBytes = size_t{16} << 10;

VoteKey get_checkpoint_key(LogPosition position) {
  return {.subject = position.term, .sequence = position.sequence};
}

}  // namespace

Announcer::Announcer(Mesh& mesh, Reducer& reducer)
    : mesh_(mesh), replicator_(mesh, [this] { release_held_entries(); }) {
  mesh.get_dispatcher().add_handler<wire::AnnouncementT>(
      [this](const Sender& sender, const wire::AnnouncementT& announcement, const Frame& envelope) {
        if (mesh_.is_root() || sender.view_epoch != mesh_.get_view().epoch) return;
        handle_announcement(announcement, envelope);
      });
  mesh.add_view_observer([this](const IndexSet&) {
    for (const LogEntry& entry : sent_entries_) forward_envelope(entry.recipients, entry.envelope);
  });
  dispatcher_.add_handler<wire::CheckpointT>([this, &reducer](const wire::CheckpointT& checkpoint) {
    reducer.retire_votes(get_checkpoint_key(std::exchange(checkpoint_position_, last_position_)));
    reducer.cast_vote(get_checkpoint_key(checkpoint_position_), mesh_.get_all_nodes(),
                      make_frame(checkpoint));
  });
  reducer.get_dispatcher().add_handler<wire::Checkpoint>(
      [this](const VoteKey& key, const wire::Checkpoint&) {
        if (key != get_checkpoint_key(checkpoint_position_)) return;
        is_checkpoint_open_ = false;
        backlog_bytes_ -= std::exchange(checkpoint_backlog_bytes_, 0);
        trim_log(sent_entries_, checkpoint_position_);
        replicator_.set_stable_position(checkpoint_position_);
        start_checkpoint_if_due();
      });
}

void Announcer::handle_announcement(const wire::AnnouncementT& announcement,
                                    const Frame& envelope) {
  const auto frame = decode_frame(envelope.payload);
  if (!frame) return;
  const IndexSet recipients = IndexSet::from_wire(announcement.recipients);
  const LogPosition position{announcement.term, announcement.sequence};
  forward_envelope(recipients, envelope);
  if (!recipients.contains(mesh_.get_self())) {
    relay_dispatcher_.dispatch_frame(*frame);
  } else if (position > last_position_) {
    last_position_ = position;
    dispatcher_.dispatch_frame(*frame);
  }
}

void Announcer::adopt_log(Log log) {
  last_position_ = {.term = mesh_.get_view().get_term()};
  for (const LogEntry& entry : log) {
    backlog_bytes_ += get_encoded_size(entry.envelope);
    send_or_hold_entry(entry, Durability::kDurable);
  }
  replicator_.adopt_log(std::move(log));
  start_checkpoint();
}

void Announcer::announce_frame(const IndexSet& recipients, const Frame& frame,
                               Durability durability) {
  append_entry(recipients, frame, durability);
  start_checkpoint_if_due();
}

void Announcer::start_checkpoint_if_due() {
  if (!is_checkpoint_open_ && bytes_since_checkpoint_ >= kCheckpointIntervalBytes) {
    start_checkpoint();
  }
}

void Announcer::start_checkpoint() {
  append_entry(mesh_.get_all_nodes(), make_frame(wire::CheckpointT{}), Durability::kDurable);
  checkpoint_position_ = last_position_;
  is_checkpoint_open_ = true;
  checkpoint_backlog_bytes_ = backlog_bytes_;
  bytes_since_checkpoint_ = 0;
}

void Announcer::append_entry(const IndexSet& recipients, const Frame& frame,
                             Durability durability) {
  const wire::AnnouncementT announcement{.sequence = ++last_position_.sequence,
                                         .recipients = recipients.to_wire(),
                                         .term = last_position_.term};
  LogEntry entry{last_position_, recipients, make_frame(announcement, encode_frame(frame))};
  bytes_since_checkpoint_ += get_encoded_size(entry.envelope);
  if (!mesh_.get_node_table().is_resident()) durability = Durability::kTransient;
  if (durability == Durability::kDurable) {
    last_durable_position_ = entry.position;
    backlog_bytes_ += get_encoded_size(entry.envelope);
    replicator_.append_entry(entry);
  }
  send_or_hold_entry(std::move(entry), durability);
}

void Announcer::send_or_hold_entry(LogEntry entry, Durability durability) {
  const bool needs_commit =
      durability == Durability::kDurable && entry.position > replicator_.get_committed_position();
  if (needs_commit || !(held_recipients_ & entry.recipients).empty()) {
    held_recipients_ |= entry.recipients;
    held_entries_.emplace_back(std::move(entry), durability);
    return;
  }
  forward_envelope(entry.recipients, entry.envelope);
  sent_entries_.push_back(std::move(entry));
}

void Announcer::release_held_entries() {
  held_recipients_ = {};
  for (auto& [entry, durability] : std::exchange(held_entries_, {})) {
    send_or_hold_entry(std::move(entry), durability);
  }
  run_held_tasks();
}

void Announcer::run_after_commit(std::function<void()> task) {
  held_tasks_.emplace_back(last_durable_position_, std::move(task));
  run_held_tasks();
}

void Announcer::run_after_quorum(std::function<void()> task) {
  // An entry without recipients is replicated, but no node handles it.
  if (!replicator_.has_unsent_entries()) announce_frame({}, make_frame(wire::CheckpointT{}));
  run_after_commit(std::move(task));
}

void Announcer::run_held_tasks() {
  while (!held_tasks_.empty() &&
         held_tasks_.front().first <= replicator_.get_committed_position()) {
    const auto task = std::move(held_tasks_.front().second);
    held_tasks_.pop_front();
    task();
  }
}

void Announcer::forward_envelope(const IndexSet& recipients, const Frame& envelope) {
  for (const NodeIndex child : mesh_.get_control_children(recipients)) {
    mesh_.send_frame(child, Channel::kControl, envelope);
  }
}

}  // namespace banyan
