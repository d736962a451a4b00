// The body of a packet: a sequence of records, each followed by its data.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/messaging/record.hpp"

namespace banyan::messaging {

class BodyWriter {
 public:
  // May add the counts of a record without data to an earlier one, if nothing else differs.
  void append_record(const MessageRecord& record, ByteSpan data);
  // Makes the fragment in `buffer` the whole body. Requires empty(), and take_body must follow.
  void adopt_fragment(const MessageRecord& record, const FragmentBuffer& buffer);
  size_t size() const { return bytes_.size() + adopted_body_.size(); }
  bool empty() const { return size() == 0; }
  Bytes take_body();

 private:
  void append_long_record(const MessageRecord& record, ByteSpan data);
  void append_delivered(const wire::ShortRecord& record);
  void append_bytes(ByteSpan header, ByteSpan data);

  std::vector<uint8_t> bytes_;
  Bytes adopted_body_;
  MessageRecord last_record_;  // the last long one
  size_t last_record_end_ = 0;
  // Offsets of short Delivered records, by a hash of their ranks; 0 if there is none.
  std::array<uint32_t, 16> delivered_offsets_{};
};

class BodyReader {
 public:
  struct Entry {
    MessageRecord record;
    ByteSpan data;
  };

  explicit BodyReader(ByteSpan body) : rest_(body) {}

  // Returns nullopt at the end, and at a truncated record.
  std::optional<Entry> read_entry();

 private:
  ByteSpan rest_;
  JobId job_id_ = 0;
};

}  // namespace banyan::messaging
