#include "core/messaging/packet_body.hpp"

#include <cstring>

namespace banyan::messaging {
namespace {

using wire::ShortRecord;
using wire::ShortRecordKind;

constexpr size_t kInitialCapacity = 1000;

ShortRecordKind get_short_kind(const MessageRecord& record) {
  if (record.amount() > UINT16_MAX) return ShortRecordKind::None;
  if (record.kind() == RecordKind::Delivered) return ShortRecordKind::Delivered;
  if (record.amount() != record.message_size()) return ShortRecordKind::None;
  if (record.kind() == RecordKind::EagerFragment) return ShortRecordKind::EagerMessage;
  if (record.kind() == RecordKind::GrantedFragment) return ShortRecordKind::GrantedMessage;
  return ShortRecordKind::None;
}

MessageRecord expand_record(const ShortRecord& record, JobId job_id) {
  if (record.kind() == ShortRecordKind::Delivered) {
    return make_record(RecordKind::Delivered, job_id, record.source(), record.destination(),
                       record.amount(), record.tag_or_message_count());
  }
  return {record.kind() == ShortRecordKind::EagerMessage ? RecordKind::EagerFragment
                                                         : RecordKind::GrantedFragment,
          record.is_awaited(),
          record.source(),
          record.destination(),
          record.amount(),
          0,
          record.tag_or_message_count(),
          record.amount(),
          0,
          job_id};
}

bool can_merge(const MessageRecord& first, const MessageRecord& second) {
  return !is_fragment(second) && first.kind() == second.kind() &&
         first.job_id() == second.job_id() && first.source() == second.source() &&
         first.destination() == second.destination();
}

template <typename Struct>
ByteSpan get_struct_bytes(const Struct& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

template <typename Struct>
bool take_struct(ByteSpan& input, Struct& value) {
  if (input.size() < sizeof value) return false;
  std::memcpy(&value, input.data(), sizeof value);
  input = input.subspan(sizeof value);
  return true;
}

}  // namespace

void BodyWriter::append_record(const MessageRecord& record, ByteSpan data) {
  const bool repeats_job_id = !empty() && record.job_id() == last_record_.job_id();
  if (!repeats_job_id) delivered_offsets_ = {};
  const ShortRecord short_record(repeats_job_id ? get_short_kind(record) : ShortRecordKind::None,
                                 record.is_awaited(), record.amount(), record.source(),
                                 record.destination(),
                                 is_fragment(record) ? record.tag() : record.message_count());
  if (short_record.kind() == ShortRecordKind::None) {
    append_long_record(record, data);
  } else if (short_record.kind() == ShortRecordKind::Delivered) {
    append_delivered(short_record);
  } else {
    append_bytes(get_struct_bytes(short_record), data);
  }
}

void BodyWriter::append_long_record(const MessageRecord& record, ByteSpan data) {
  if (!empty() && last_record_end_ == size() && can_merge(last_record_, record)) {
    bytes_.resize(size() - sizeof record);
    last_record_ = make_record(record.kind(), record.job_id(), record.source(),
                               record.destination(), last_record_.amount() + record.amount(),
                               last_record_.message_count() + record.message_count());
  } else {
    last_record_ = record;
  }
  append_bytes(get_struct_bytes(last_record_), data);
  last_record_end_ = size();
}

// A Delivered may take effect early, so it can merge with any earlier one of the same ranks.
void BodyWriter::append_delivered(const ShortRecord& record) {
  uint32_t& offset =
      delivered_offsets_[(record.source() * 4 + record.destination()) % delivered_offsets_.size()];
  ShortRecord previous;
  std::memcpy(&previous, &bytes_[offset], sizeof previous);
  const uint32_t amount = previous.amount() + record.amount();
  if (offset == 0 || previous.source() != record.source() ||
      previous.destination() != record.destination() || amount > UINT16_MAX) {
    offset = size();
    append_bytes(get_struct_bytes(record), {});
    return;
  }
  const ShortRecord sum(record.kind(), false, amount, record.source(), record.destination(),
                        previous.tag_or_message_count() + record.tag_or_message_count());
  std::memcpy(&bytes_[offset], &sum, sizeof sum);
}

void BodyWriter::append_bytes(ByteSpan header, ByteSpan data) {
  if (empty()) bytes_.reserve(std::max(kInitialCapacity, header.size() + data.size()));
  bytes_.insert(bytes_.end(), header.begin(), header.end());
  bytes_.insert(bytes_.end(), data.begin(), data.end());
}

void BodyWriter::adopt_fragment(const MessageRecord& record, const FragmentBuffer& buffer) {
  static_assert(sizeof record <= kFragmentHeadroomSize);
  uint8_t* start = buffer.get() - sizeof record;
  std::memcpy(start, &record, sizeof record);
  adopted_body_ = Bytes(buffer, {start, sizeof record + record.amount()});
}

Bytes BodyWriter::take_body() {
  if (!adopted_body_.empty()) return std::exchange(adopted_body_, {});
  std::vector<uint8_t> bytes = std::exchange(bytes_, {});
  return bytes.size() < bytes.capacity() ? Bytes::copy_from(bytes)
                                         : Bytes::move_from(std::move(bytes));
}

std::optional<BodyReader::Entry> BodyReader::read_entry() {
  if (rest_.empty()) return std::nullopt;
  MessageRecord record;
  if (rest_[0] < static_cast<uint8_t>(ShortRecordKind::EagerMessage)) {
    if (!take_struct(rest_, record)) return std::nullopt;
    job_id_ = record.job_id();
  } else {
    ShortRecord short_record;
    if (!take_struct(rest_, short_record)) return std::nullopt;
    record = expand_record(short_record, job_id_);
  }
  const size_t data_size = is_fragment(record) ? record.amount() : 0;
  if (data_size > rest_.size()) return std::nullopt;
  return Entry{record, std::exchange(rest_, rest_.subspan(data_size)).first(data_size)};
}

}  // namespace banyan::messaging
