#include "core/control/record_store.hpp"

namespace banyan {
namespace {

// Until a change that nothing waits for is written.
constexpr std::chrono::milliseconds kWriteDelay{100};
// After a commit, the next batch waits that commit's duration once for each kWaitersPerPacingFactor
// awaited updates and reports in it. A single small job has less than half as many.
constexpr uint32_t kWaitersPerPacingFactor = 24;
constexpr uint32_t kMaxPacingFactor = 4;
constexpr Duration kMaxPacingDelay = std::chrono::milliseconds(50);
// Bulk updates of one batch, compressed: to each child of the root, and to all of them together.
constexpr size_t kMaxBacklogBytes = size_t{256} << 10;
constexpr size_t kMaxTotalBacklogBytes = size_t{8} << 20;
// The same before the compression, which bounds the root's work for a batch.
constexpr size_t kMaxBacklogContentBytes = size_t{768} << 10;
// Changes are encoded once they reach this part of the limit, and then count as compressed.
constexpr size_t kEncodingDivisor = 4;
// A stream ends with the batch that brings its content to this size.
constexpr size_t kStreamBytes = RecordStore::kLogSlackBytes / 2;
// About the size of a RecordUpdate without its key and payload.
constexpr size_t kUpdateOverheadBytes = 64;

size_t get_update_size(const std::string& key, const Frame& frame) {
  return kUpdateOverheadBytes + key.size() + get_encoded_size(frame);
}

void append_frame(const Frame& frame, std::vector<uint8_t>& content) {
  const size_t offset = content.size();
  content.resize(offset + get_encoded_size(frame));
  encode_frame(frame, content.data() + offset);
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
  if (newly_dead_nodes.empty()) return;
  request_batch();
  hurry_batch();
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
  if (record.logged_value) logged_values_.erase(*std::exchange(record.logged_value, {}));
}

// `key` is that of the record's entry in records_.
void RecordStore::mark_logged(const std::string& key, Record& record) {
  if (record.logged_value) logged_values_.erase(*record.logged_value);
  record.logged_value =
      logged_values_.insert(logged_values_.end(), {stream_sizes_.back().first, &key});
  record.is_key_logged = true;
}

void RecordStore::mark_changed(const std::string& key, size_t size_bytes, Urgency urgency) {
  if (!mesh_.get_node_table().is_resident()) return;
  changed_keys_.insert(key);
  if (urgency == Urgency::kNone) return;
  if (urgency == Urgency::kAwaited) {
    awaited_batch_ = written_batch_ + 1;
    ++waiter_count_;
  }
  changed_bytes_ += size_bytes;
  if (changed_bytes_ >= max_backlog_bytes_ / kEncodingDivisor && !is_restoring_) {
    encode_changes(/*ends_batch=*/false);
  }
  if (is_backlog_full()) {
    request_batch();
    hurry_batch();
  } else {
    delay_timer_.start_unless_pending(kWriteDelay, [this] { request_batch(); });
  }
}

bool RecordStore::is_backlog_full() const {
  return encoder_.get_compressed_bytes() + changed_bytes_ >= max_backlog_bytes_ ||
         encoder_.get_content_bytes() + changed_bytes_ >= kMaxBacklogContentBytes;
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

void RecordStore::add_waiters(uint32_t count) {
  if (awaited_batch_ > written_batch_) waiter_count_ += count;
}

void RecordStore::hurry_batch() {
  pacing_factor_ = 0;
  if (std::exchange(earliest_batch_time_, {}) <= mesh_.get_scheduler().get_time()) return;
  batch_timer_.cancel();
  schedule_batch();
}

void RecordStore::schedule_batch() {
  if (!is_batch_due_ || is_restoring_ || replicator_.has_open_batch()) return;
  const Duration delay = earliest_batch_time_ - mesh_.get_scheduler().get_time();
  batch_timer_.start_unless_pending(std::max(delay, Duration()), [this] { write_batch(); });
}

// At most doubles the changes, apart from one record.
void RecordStore::repeat_oldest_records() {
  if (log_bytes_ <= 2 * record_bytes_ + kLogSlackBytes) return;
  size_t byte_count = 0;
  for (const auto& [stream_index, key] : logged_values_) {
    if (byte_count > changed_bytes_ || stream_index == stream_sizes_.back().first) break;
    byte_count += get_update_size(*key, records_.at(*key).frame);
    changed_keys_.insert(*key);
  }
}

void RecordStore::encode_changes(bool ends_batch) {
  if (encoder_.get_content_bytes() == 0 &&
      (written_batch_ == 0 || stream_sizes_.back().second >= kStreamBytes)) {
    encoder_.start_stream();
    stream_sizes_.emplace_back(replicator_.get_next_index(), 0);
  }
  repeat_oldest_records();
  std::vector<uint8_t> content;
  content.reserve(2 * changed_bytes_);
  flatbuffers::FlatBufferBuilder builder;
  for (const std::string& key : std::exchange(changed_keys_, {})) {
    int64_t creation_time_us = 0;
    Bytes value;
    if (const auto entry = records_.find(key); entry != records_.end()) {
      mark_logged(entry->first, entry->second);
      creation_time_us = entry->second.creation_time.time_since_epoch().count();
      value = encode_frame(entry->second.frame);
    }
    const auto update =
        wire::CreateRecordUpdate(builder, builder.CreateString(key), creation_time_us);
    append_frame(make_frame(builder, update, std::move(value)), content);
  }
  if (ends_batch) {
    const Duration time = mesh_.get_scheduler().get_time().time_since_epoch();
    append_frame(make_frame(wire::BatchEndT{.write_time_us = time.count()}), content);
  }
  encoder_.append_content(content);
  stream_sizes_.back().second += content.size();
  log_bytes_ += content.size();
  changed_bytes_ = 0;
}

void RecordStore::write_batch() {
  encode_changes(/*ends_batch=*/true);
  // Only committed segments may precede a snapshot: a node that lacks them discards its log.
  const uint64_t needed_index =
      std::min(logged_values_.empty() ? UINT64_MAX : logged_values_.front().stream_index,
               get_log().get_committed_index() + 1);
  while (stream_sizes_.size() > 1 && stream_sizes_[1].first <= needed_index) {
    log_bytes_ -= stream_sizes_.front().second;
    stream_sizes_.pop_front();
  }
  write_time_ = mesh_.get_scheduler().get_time();
  pacing_factor_ =
      std::min(std::exchange(waiter_count_, 0) / kWaitersPerPacingFactor, kMaxPacingFactor);
  is_batch_due_ = false;
  delay_timer_.cancel();
  ++written_batch_;
  replicator_.append_batch(encoder_.take_segments(), stream_sizes_.front().first);
}

void RecordStore::handle_commit() {
  committed_batch_ = written_batch_;
  const TimePoint now = mesh_.get_scheduler().get_time();
  earliest_batch_time_ = now + std::min(pacing_factor_ * (now - write_time_), kMaxPacingDelay);
  schedule_batch();
  if (commit_handler_) commit_handler_();
}

void RecordStore::restore_records(std::function<void()> on_restored) {
  is_restoring_ = true;
  // The adopted log is committed only with this root's first batch.
  awaited_batch_ = request_batch();
  collector_.collect_log(
      [this, on_restored = std::move(on_restored)](const std::vector<LogSegment>& segments) {
        LogDecoder decoder;
        std::vector<uint8_t> content;
        for (const LogSegment& segment : segments) {
          if (segment.header.starts_stream) stream_sizes_.emplace_back(segment.header.index, 0);
          decoder.append_content(segment, content);
          if (!segment.ends_batch()) continue;
          replay_batch(Bytes::move_from(std::exchange(content, {})), segment.write_time);
        }
        is_restoring_ = false;
        schedule_batch();
        on_restored();
      });
}

void RecordStore::replay_batch(const Bytes& content, TimePoint write_time) {
  stream_sizes_.at(stream_sizes_.size() - 1).second += content.size();
  log_bytes_ += content.size();
  std::vector<Frame> frames;
  for (size_t offset = 0; offset < content.size(); offset += get_encoded_size(frames.back())) {
    frames.push_back(decode_frame(content.get_slice(offset, content.size() - offset)).value());
  }
  const auto end = unpack_header<wire::BatchEndT>(frames.at(frames.size() - 1)).value();
  frames.pop_back();
  for (const Frame& frame : frames) {
    const auto update = unpack_header<wire::RecordUpdateT>(frame).value();
    if (auto entry = records_.extract(update.key)) remove_value(update.key, entry.mapped());
    const auto value = decode_frame(frame.payload);
    if (!value) continue;
    const Duration age(end.write_time_us - update.creation_time_us);
    const auto entry = records_.emplace(update.key, Record{copy_frame(*value), write_time - age});
    mark_logged(entry.first->first, entry.first->second);
    record_bytes_ += get_update_size(update.key, *value);
  }
}

}  // namespace banyan
