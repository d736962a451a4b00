#include "core/control/announcer.hpp"

#include <fmt/format.h>

#include <ranges>

#include "core/base/compression.hpp"

namespace banyan {
namespace {

// The root asks for receipts kReceiptDelay after it has sent kReceiptIntervalBytes. The two bound
// what it keeps, and sends again after a view change, for responsive nodes.
constexpr size_t kReceiptIntervalBytes = size_t{16} << 10;
constexpr std::chrono::milliseconds kReceiptDelay{20};
// Receipts are collected for this long before the root looks for entries to erase.
constexpr std::chrono::milliseconds kEraseDelay{10};

// Of the announcements in one heartbeat: a few small ones, and four sets of nodes. Heartbeats
// repeat them until their answers arrive, which on a slow link must not delay those answers
// further.
size_t get_max_batch_bytes(const Mesh& mesh) {
  constexpr size_t kMinBatchBytes = 1024;
  return kMinBatchBytes + mesh.get_node_table().get_node_count() / 2;
}

// The keys' order is that of the positions.
std::string get_record_key(LogPosition position) {
  return fmt::format("announcement/{:08x}{:012x}", position.term, position.sequence);
}

Frame make_envelope(LogPosition position, const IndexSet& recipients, const Frame& frame) {
  const Bytes content = encode_frame(frame);
  return make_frame(wire::AnnouncementT{.sequence = position.sequence,
                                        .recipients = recipients.to_wire(),
                                        .term = position.term,
                                        .content_size = static_cast<uint32_t>(content.size())},
                    compress_bytes(content.get_span()).value_or(content));
}

Frame replace_recipients(const Frame& envelope, const IndexSet& recipients) {
  auto announcement = unpack_header<wire::AnnouncementT>(envelope).value();
  announcement.recipients = recipients.to_wire();
  return make_frame(announcement, envelope.payload);
}

bool have_common_node(const IndexSet& left, const IndexSet& right) {
  return std::ranges::any_of(right.get_ranges(),
                             [&](IndexRange range) { return left.intersects(range); });
}

}  // namespace

Announcer::Announcer(Mesh& mesh, RecordStore& records)
    : mesh_(mesh),
      records_(records),
      receipts_(mesh, last_position_, std::bind_front(&Announcer::handle_receipt, this)) {
  mesh.get_dispatcher().add_handler<wire::AnnouncementT>(
      [this](const Sender& sender, const wire::AnnouncementT& announcement, const Frame& envelope) {
        if (mesh_.is_root() || sender.view_epoch != mesh_.get_view().epoch) return;
        handle_announcement(announcement, envelope);
      });
  mesh.get_dispatcher().add_handler<wire::AnnouncementBatch>(
      [this](const Sender&, const wire::AnnouncementBatch& batch, const Frame& frame) {
        handle_batch(batch, frame.payload);
      });
  if (!mesh.is_root()) return;
  handled_positions_.resize(mesh.get_node_table().get_node_count());
  mesh.add_view_observer([this](const IndexSet&) {
    handled_positions_.resize(mesh_.get_node_table().get_node_count());
    resend_entries();
  });
  records.set_commit_handler([this] { release_held_entries(); });
}

void Announcer::handle_announcement(const wire::AnnouncementT& announcement,
                                    const Frame& envelope) {
  forward_envelope(IndexSet::from_wire(announcement.recipients), envelope);
  dispatch_announcement(announcement, envelope);
}

void Announcer::handle_batch(const wire::AnnouncementBatch& batch, Bytes envelopes) {
  const NodeIndex self = mesh_.get_self();
  // For any other node the batch may have gaps.
  if (mesh_.is_root() || batch.term() != mesh_.get_view().get_term() ||
      decode_node_set(batch.nodes(), {self, self + 1}).empty()) {
    return;
  }
  while (const auto envelope = decode_frame(envelopes)) {
    const auto announcement = unpack_header<wire::AnnouncementT>(*envelope);
    if (announcement && LogPosition{announcement->term, announcement->sequence} > last_position_ &&
        IndexSet::from_wire(announcement->recipients).contains(self)) {
      dispatch_announcement(*announcement, *envelope);
    }
    const size_t size = get_encoded_size(*envelope);
    envelopes = envelopes.get_slice(size, envelopes.size() - size);
  }
}

void Announcer::deliver_if_next(const Frame& envelope) {
  const auto announcement = unpack_header<wire::AnnouncementT>(envelope);
  if (announcement && announcement->term == last_position_.term &&
      announcement->sequence == last_position_.sequence + 1) {
    dispatch_announcement(*announcement, envelope);
  }
}

void Announcer::dispatch_announcement(const wire::AnnouncementT& announcement,
                                      const Frame& envelope) {
  const IndexSet recipients = IndexSet::from_wire(announcement.recipients);
  const LogPosition position{announcement.term, announcement.sequence};
  const auto content = restore_bytes(envelope.payload, announcement.content_size);
  const auto frame = content ? decode_frame(*content) : std::nullopt;
  if (!frame) return;
  if (!recipients.contains(mesh_.get_self())) {
    relay_dispatcher_.dispatch_frame(*frame);
  } else if (position > last_position_) {
    last_position_ = position;
    dispatcher_.dispatch_frame(*frame);
  }
}

void Announcer::restore_announcements() {
  last_position_ = {.term = mesh_.get_view().get_term()};
  first_batch_ = records_.request_commit();
  for (const auto& [key, record] : records_.get_records()) {
    const auto announcement = unpack_header<wire::AnnouncementT>(record.frame);
    if (!announcement) continue;
    send_or_hold_entry({.position = {announcement->term, announcement->sequence},
                        .recipients = IndexSet::from_wire(announcement->recipients),
                        .envelope = record.frame,
                        .has_record = true,
                        .required_batch = first_batch_});
  }
}

void Announcer::announce_frame(const IndexSet& recipients, const Frame& frame,
                               Durability durability) {
  ++last_position_.sequence;
  Entry entry{
      .position = last_position_,
      .recipients = recipients,
      .envelope = make_envelope(last_position_, recipients, frame),
      .has_record = durability != Durability::kTransient && mesh_.get_node_table().is_resident(),
      .required_batch = first_batch_};
  if (entry.has_record && durability == Durability::kDurableWithNextCommit) {
    records_.set_record(get_record_key(entry.position), *entry.envelope, Urgency::kNone);
  } else if (entry.has_record) {
    records_.set_record(get_record_key(entry.position), *entry.envelope);
    entry.required_batch = records_.request_commit();
    if (durability == Durability::kDurable) records_.hurry_batch();
  }
  if (observer_) observer_(frame, recipients, *entry.envelope);
  send_or_hold_entry(std::move(entry));
}

LogPosition Announcer::announce_with_receipts(const IndexSet& recipients, const Frame& frame) {
  ++last_position_.sequence;
  const Frame envelope = make_envelope(last_position_, recipients, frame);
  if (observer_) observer_(frame, recipients, envelope);
  send_or_hold_entry({.position = last_position_,
                      .recipients = recipients,
                      .envelope = envelope,
                      .needs_receipts = true,
                      .required_batch = first_batch_});
  return last_position_;
}

void Announcer::expedite_last_announcement() {
  for (std::vector<Entry>* entries : {&held_entries_, &sent_entries_}) {
    if (entries->empty() || entries->back().position != last_position_) continue;
    entries->back().is_urgent = true;
    if (entries == &sent_entries_) schedule_batch();
  }
}

void Announcer::schedule_batch() {
  batch_timer_.start_unless_pending({}, [this] { send_batch(); });
}

// A node must get its entries without a gap, so one that lacks an entry which does not fit is no
// recipient of the later ones.
void Announcer::send_batch() {
  const auto end =
      std::ranges::find_if(sent_entries_ | std::views::reverse, &Entry::is_urgent).base();
  IndexSet urgent_nodes;
  for (const Entry& entry : std::ranges::subrange(sent_entries_.begin(), end)) {
    if (entry.is_urgent) urgent_nodes |= list_pending_nodes(entry);
  }
  urgent_nodes = urgent_nodes - mesh_.get_view().dead_nodes;
  const size_t max_bytes = get_max_batch_bytes(mesh_);
  IndexSet omitted_nodes;
  std::vector<uint8_t> envelopes;
  for (const Entry& entry : std::ranges::subrange(sent_entries_.begin(), end)) {
    const IndexSet nodes = (list_pending_nodes(entry) & urgent_nodes) - omitted_nodes;
    if (nodes.empty()) continue;
    const Frame envelope =
        omitted_nodes.empty()
            ? *entry.envelope
            : replace_recipients(*entry.envelope, entry.recipients - omitted_nodes);
    const size_t offset = envelopes.size();
    if (offset + get_encoded_size(envelope) > max_bytes) {
      omitted_nodes |= nodes;
      continue;
    }
    envelopes.resize(offset + get_encoded_size(envelope));
    encode_frame(envelope, &envelopes[offset]);
  }
  batch_state_ = omitted_nodes.empty() ? BatchState::kComplete : BatchState::kPartial;
  if (urgent_nodes.empty()) batch_state_ = BatchState::kNone;
  // Each later batch would repeat these entries.
  const bool needs_receipts = !omitted_nodes.empty() || envelopes.size() > max_bytes / 2;
  mesh_.send_with_heartbeats({urgent_nodes, Bytes::move_from(std::move(envelopes))});
  if (needs_receipts) request_receipts();
}

bool Announcer::have_nodes_handled(const IndexSet& nodes, LogPosition position) const {
  return std::ranges::all_of(nodes.to_vector(), [&](NodeIndex node) {
    return node < handled_positions_.size() && handled_positions_[node] >= position;
  });
}

void Announcer::hold_until_commit(const IndexSet& nodes) {
  send_or_hold_entry({.recipients = nodes, .required_batch = records_.request_commit()});
}

void Announcer::send_or_hold_entry(Entry entry) {
  if (!records_.is_committed(entry.required_batch) ||
      have_common_node(held_recipients_, entry.recipients)) {
    for (const IndexRange range : entry.recipients.get_ranges()) held_recipients_.insert(range);
    held_entries_.push_back(std::move(entry));
    return;
  }
  if (!entry.envelope) return;
  forward_envelope(entry.recipients, *entry.envelope);
  record_transmission(entry.recipients, *entry.envelope);
  if (entry.needs_receipts) receipts_.request_receipts(entry.recipients);
  if (entry.is_urgent) schedule_batch();
  sent_entries_.push_back(std::move(entry));
}

void Announcer::release_held_entries() {
  held_recipients_ = {};
  for (Entry& entry : std::exchange(held_entries_, {})) send_or_hold_entry(std::move(entry));
  run_held_tasks();
}

void Announcer::run_after_commit(std::function<void()> task) {
  held_tasks_.emplace_back(records_.request_commit(), std::move(task));
  run_held_tasks();
}

void Announcer::run_after_quorum(std::function<void()> task) {
  held_tasks_.emplace_back(records_.request_batch(), std::move(task));
  run_held_tasks();
}

void Announcer::run_held_tasks() {
  while (!held_tasks_.empty() && records_.is_committed(held_tasks_.front().first)) {
    const auto task = std::move(held_tasks_.front().second);
    held_tasks_.pop_front();
    task();
  }
}

void Announcer::record_transmission(const IndexSet& recipients, const Frame& envelope) {
  for (const IndexRange range : recipients.get_ranges()) unrequested_nodes_.insert(range);
  unrequested_bytes_ += get_encoded_size(envelope);
  if (unrequested_bytes_ < kReceiptIntervalBytes) return;
  request_timer_.start_unless_pending(kReceiptDelay, [this] { request_receipts(); });
}

void Announcer::request_receipts() {
  unrequested_bytes_ = 0;
  receipts_.request_receipts(std::exchange(unrequested_nodes_, {}));
  erase_handled_entries();  // those whose recipients are all dead
}

void Announcer::handle_receipt(LogPosition position, IndexRange nodes) {
  for (NodeIndex node = nodes.first; node < nodes.end; ++node) {
    handled_positions_[node] = std::max(handled_positions_[node], position);
  }
  erase_timer_.start_unless_pending(kEraseDelay, [this] { erase_handled_entries(); });
}

std::optional<NodeIndex> Announcer::find_pending_node(const Entry& entry,
                                                      NodeIndex first_node) const {
  for (const IndexRange range : entry.recipients.get_ranges()) {
    const NodeIndex end_node = std::min<size_t>(range.end, handled_positions_.size());
    for (NodeIndex node = std::max(range.first, first_node); node < end_node; ++node) {
      if (handled_positions_[node] < entry.position &&
          !mesh_.get_view().dead_nodes.contains(node)) {
        return node;
      }
    }
  }
  return std::nullopt;
}

void Announcer::erase_handled_entries() {
  for (Entry& entry : sent_entries_) {
    entry.first_pending_node =
        find_pending_node(entry, entry.first_pending_node).value_or(kRootNode);
    if (entry.first_pending_node == kRootNode && entry.has_record) {
      records_.erase_record(get_record_key(entry.position), Urgency::kNone);
    }
  }
  const size_t erased_count = std::erase_if(
      sent_entries_, [](const Entry& entry) { return entry.first_pending_node == kRootNode; });
  if (erased_count == 0 || batch_state_ == BatchState::kNone) return;
  if (batch_state_ == BatchState::kPartial ||
      std::ranges::none_of(sent_entries_, &Entry::is_urgent)) {
    schedule_batch();
  }
}

IndexSet Announcer::list_pending_nodes(const Entry& entry) const {
  IndexSet nodes;
  for (const NodeIndex node : (entry.recipients & mesh_.get_all_nodes()).to_vector()) {
    if (handled_positions_[node] < entry.position) nodes.insert(node);
  }
  return nodes;
}

void Announcer::resend_entries() {
  erase_handled_entries();
  unrequested_bytes_ = 0;
  for (const Entry& entry : sent_entries_) {
    const IndexSet nodes = list_pending_nodes(entry);
    const Frame envelope = replace_recipients(*entry.envelope, nodes);
    forward_envelope(nodes, envelope);
    record_transmission(nodes, envelope);
  }
  // Later views then resend less, and a death that follows a bypass has few entries before it.
  request_receipts();
}

void Announcer::forward_envelope(const IndexSet& recipients, const Frame& envelope) {
  for (const NodeIndex child : mesh_.get_control_children(recipients)) {
    mesh_.send_frame(child, Channel::kControl, envelope);
  }
}

}  // namespace banyan
