#include "core/collectives/record_store.hpp"

#include "core/base/compression.hpp"

namespace banyan {
namespace {

// Until a change that nothing waits for is written.
constexpr std::chrono::milliseconds kWriteDelay{100};
// Bulk updates of one batch: to each child of the root, and to all of them together.
constexpr size_t kMaxBacklogBytes = size_t{256} << 10;
constexpr size_t kMaxTotalBacklogBytes = size_t{8} << 20;
// About the size of a RecordUpdate without its key and payload.
constexpr size_t kUpdateOverheadBytes = 64;

size_t get_update_size(const std::string& key, const Frame& frame) {
  return kUpdateOverheadBytes + key.size() + get_encoded_size(frame);
}

}  // namespace

RecordStore::RecordStore(Mesh& mesh)
    : mesh_(mesh), replicator_(mesh, [this] { handle_commit(); }), collector_(mesh, replicator_) {
  if (!mesh.is_root()) return;
  handle_view_change({});
  mesh.add_view_observer(std::bind_front(&RecordStore::handle_view_change, this));
}

void RecordStore::handle_view_change(const IndexSet& newly_dead_nodes) {
  const size_t child_count = mesh_.get_control_children(mesh_.get_all_nodes()).size();
  max_backlog_bytes_ =
      std::min(kMaxBacklogBytes, kMaxTotalBacklogBytes / std::max<size_t>(child_count, 1));
  // The batch lowers the majority that a new root waits for.
  if (!newly_dead_nodes.empty()) request_batch();
}

void RecordStore::set_record(const std::string& key, const Frame& frame, Urgency urgency) {
  const auto [entry, is_new] =
      records_.try_emplace(key, Record{.creation_time = mesh_.get_scheduler().get_time()});
  if (is_new) {
    entry->second.is_key_logged = changed_keys_.contains(key);  // as an erasure
  } else {
    remove_value(key, entry->second);
  }
  entry->second.frame = copy_frame(frame);
  record_bytes_ += get_update_size(key, frame);
  mark_changed(key, get_update_size(key, frame), urgency);
}

void RecordStore::erase_record(const std::string& key, Urgency urgency) {
  auto entry = records_.extract(key);
  if (!entry) return;
  remove_value(entry.key(), entry.mapped());
  if (entry.mapped().is_key_logged) {
    mark_changed(entry.key(), get_update_size(entry.key(), {}), urgency);
  } else {
    changed_keys_.erase(entry.key());
  }
}

const Frame* RecordStore::find_record(const std::string& key) const {
  const auto entry = records_.find(key);
  return entry == records_.end() ? nullptr : &entry->second.frame;
}

void RecordStore::remove_value(const std::string& key, Record& record) {
  record_bytes_ -= get_update_size(key, record.frame);
  if (record.log_index != 0) keys_by_log_index_.erase({std::exchange(record.log_index, 0), key});
}

void RecordStore::mark_changed(const std::string& key, size_t size_bytes, Urgency urgency) {
  if (!mesh_.get_node_table().is_resident()) return;
  changed_keys_.insert(key);
  if (urgency == Urgency::kNone) return;
  if (urgency == Urgency::kAwaited) awaited_batch_ = written_batch_ + 1;
  changed_bytes_ += size_bytes;
  if (is_backlog_full()) {
    request_batch();
  } else {
    delay_timer_.start_unless_pending(kWriteDelay, [this] { request_batch(); });
  }
}

BatchNumber RecordStore::request_commit() {
  if (awaited_batch_ > written_batch_) request_batch();
  return awaited_batch_;
}

BatchNumber RecordStore::request_batch() {
  if (!mesh_.get_node_table().is_resident()) return 0;
  is_batch_due_ = true;
  schedule_batch();
  return written_batch_ + 1;
}

void RecordStore::schedule_batch() {
  if (!is_batch_due_ || is_restoring_ || replicator_.has_open_batch()) return;
  batch_timer_.start_unless_pending({}, [this] { write_batch(); });
}

// At most doubles the batch, apart from one record.
void RecordStore::repeat_oldest_records() {
  if (log_bytes_ <= 2 * record_bytes_ + kLogSlackBytes) return;
  for (size_t byte_count = 0; byte_count <= changed_bytes_ && !keys_by_log_index_.empty();) {
    const std::string key = keys_by_log_index_.extract(keys_by_log_index_.begin()).value().second;
    byte_count += get_update_size(key, records_.at(key).frame);
    changed_keys_.insert(key);
  }
}

void RecordStore::write_batch() {
  repeat_oldest_records();
  const uint64_t log_index = replicator_.get_next_index();
  const TimePoint now = mesh_.get_scheduler().get_time();
  std::vector<uint8_t> content;
  for (const std::string& key : std::exchange(changed_keys_, {})) {
    wire::RecordUpdateT update{.key = key};
    Bytes value;
    if (const auto entry = records_.find(key); entry != records_.end()) {
      Record& record = entry->second;
      record.log_index = log_index;
      record.is_key_logged = true;
      keys_by_log_index_.emplace(log_index, key);
      update.age_us = (now - record.creation_time).count();
      value = encode_frame(record.frame);
    }
    const Frame frame = make_frame(update, std::move(value));
    const size_t offset = content.size();
    content.resize(offset + get_encoded_size(frame));
    encode_frame(frame, content.data() + offset);
  }
  // An empty batch has a size too, so that a series of them is compacted.
  batch_sizes_.emplace_back(log_index, kUpdateOverheadBytes + content.size());
  log_bytes_ += batch_sizes_.back().second;
  // Only committed segments may precede a snapshot: a node that lacks them discards its log.
  const uint64_t first_index =
      std::min(keys_by_log_index_.empty() ? log_index : keys_by_log_index_.begin()->first,
               get_log().get_committed_index() + 1);
  for (; batch_sizes_.front().first < first_index; batch_sizes_.pop_front()) {
    log_bytes_ -= batch_sizes_.front().second;
  }
  changed_bytes_ = 0;
  is_batch_due_ = false;
  delay_timer_.cancel();
  ++written_batch_;
  replicator_.append_batch(Bytes::move_from(std::move(content)), first_index);
}

void RecordStore::handle_commit() {
  committed_batch_ = written_batch_;
  schedule_batch();
  if (commit_handler_) commit_handler_();
}

void RecordStore::restore_records(std::function<void()> on_restored) {
  is_restoring_ = true;
  // The adopted log is committed only with this root's first batch.
  awaited_batch_ = request_batch();
  collector_.collect_log(
      [this, on_restored = std::move(on_restored)](const std::vector<LogSegment>& segments) {
        std::vector<uint8_t> content;
        uint64_t log_index = segments.empty() ? 0 : segments.front().header.index;
        for (const LogSegment& segment : segments) {
          const Bytes part = restore_bytes(segment.payload, segment.header.content_size).value();
          content.insert(content.end(), part.data(), part.data() + part.size());
          if (!segment.ends_batch()) continue;
          replay_batch(std::exchange(log_index, segment.header.index + 1),
                       Bytes::move_from(std::exchange(content, {})), segment.write_time);
        }
        is_restoring_ = false;
        schedule_batch();
        on_restored();
      });
}

void RecordStore::replay_batch(uint64_t log_index, const Bytes& content, TimePoint write_time) {
  batch_sizes_.emplace_back(log_index, kUpdateOverheadBytes + content.size());
  log_bytes_ += batch_sizes_.back().second;
  for (size_t offset = 0; offset < content.size();) {
    const Frame frame = decode_frame(content.get_slice(offset, content.size() - offset)).value();
    offset += get_encoded_size(frame);
    const auto update = unpack_header<wire::RecordUpdateT>(frame).value();
    if (auto entry = records_.extract(update.key)) remove_value(update.key, entry.mapped());
    const auto value = decode_frame(frame.payload);
    if (!value) continue;
    records_.emplace(update.key, Record{copy_frame(*value), write_time - Duration(update.age_us),
                                        log_index, /*is_key_logged=*/true});
    keys_by_log_index_.emplace(log_index, update.key);
    record_bytes_ += get_update_size(update.key, *value);
  }
}

}  // namespace banyan
