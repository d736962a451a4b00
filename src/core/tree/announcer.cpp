#include "core/tree/announcer.hpp"

namespace banyan {
namespace {

// Bounds the log, and so what a view change sends again, at the cost of one ballot per interval.
constexpr size_t kCheckpointIntervalBytes = size_t{64} << 10;

VoteKey get_checkpoint_key(uint64_t sequence) { return {.sequence = sequence}; }

}  // namespace

Announcer::Announcer(Mesh& mesh, Reducer& reducer) : mesh_(mesh) {
  mesh.get_dispatcher().add_handler<wire::AnnouncementT>(
      [this](const Sender& sender, const wire::AnnouncementT& announcement, const Frame& envelope) {
        if (mesh_.is_root() || sender.view_epoch != mesh_.get_view().epoch) return;
        handle_announcement(announcement, envelope);
      });
  mesh.add_view_observer([this](const IndexSet&) {
    if (!mesh_.is_root()) return;
    for (const LogEntry& entry : log_) forward_envelope(entry.recipients, entry.envelope);
  });
  dispatcher_.add_handler<wire::CheckpointT>([this, &reducer](const wire::CheckpointT& checkpoint) {
    trim_log(checkpoint.stable_sequence);
    reducer.retire_votes(
        get_checkpoint_key(std::exchange(checkpoint_sequence_, checkpoint.sequence)));
    reducer.cast_vote(get_checkpoint_key(checkpoint.sequence), mesh_.get_all_nodes(),
                      make_frame(checkpoint));
  });
  reducer.get_dispatcher().add_handler<wire::CheckpointT>(
      [this](const VoteKey&, const wire::CheckpointT& checkpoint) {
        trim_log(checkpoint.sequence);
        start_checkpoint_if_due();
      });
}

void Announcer::handle_announcement(const wire::AnnouncementT& announcement,
                                    const Frame& envelope) {
  const auto frame = decode_frame(envelope.payload);
  if (!frame) return;
  announcing_term_ = mesh_.get_view().get_term();
  const IndexSet recipients = IndexSet::from_wire(announcement.recipients);
  forward_envelope(recipients, envelope);
  if (!recipients.contains(mesh_.get_self())) {
    relay_dispatcher_.dispatch_frame(*frame);
  } else if (announcement.sequence > last_sequence_) {
    last_sequence_ = announcement.sequence;
    if (mesh_.get_node_table().is_resident()) {
      log_.push_back({last_sequence_, recipients, copy_frame(envelope)});
    }
    dispatcher_.dispatch_frame(*frame);
  }
}

void Announcer::trim_log(uint64_t stable_sequence) {
  stable_sequence_ = std::max(stable_sequence_, stable_sequence);
  while (!log_.empty() && log_.front().sequence <= stable_sequence_) log_.pop_front();
}

// A node's log always holds the last announcement that it has handled, so no live node has seen a
// later sequence number.
void Announcer::adopt_log(std::deque<LogEntry> log) {
  log_ = std::move(log);
  if (!log_.empty()) last_sequence_ = log_.back().sequence;
  for (const LogEntry& entry : log_) forward_envelope(entry.recipients, entry.envelope);
  start_checkpoint();
}

void Announcer::announce_frame(const IndexSet& recipients, const Frame& frame) {
  append_entry(recipients, frame);
  bytes_since_checkpoint_ += get_encoded_size(log_.back().envelope);
  start_checkpoint_if_due();
}

void Announcer::start_checkpoint_if_due() {
  const bool is_checkpoint_open = !log_.empty() && log_.front().sequence <= checkpoint_sequence_;
  if (!is_checkpoint_open && bytes_since_checkpoint_ >= kCheckpointIntervalBytes) {
    start_checkpoint();
  }
}

void Announcer::start_checkpoint() {
  bytes_since_checkpoint_ = 0;
  checkpoint_sequence_ = last_sequence_ + 1;
  append_entry(mesh_.get_all_nodes(),
               make_frame(wire::CheckpointT{.sequence = checkpoint_sequence_,
                                            .stable_sequence = stable_sequence_}));
}

void Announcer::append_entry(const IndexSet& recipients, const Frame& frame) {
  const wire::AnnouncementT announcement{.sequence = ++last_sequence_,
                                         .recipients = recipients.to_wire()};
  log_.push_back(
      {announcement.sequence, recipients, make_frame(announcement, encode_frame(frame))});
  forward_envelope(recipients, log_.back().envelope);
}

void Announcer::forward_envelope(const IndexSet& recipients, const Frame& envelope) {
  for (const NodeIndex child : mesh_.get_control_children(recipients)) {
    mesh_.send_frame(child, Channel::kControl, envelope);
  }
}

}  // namespace banyan
