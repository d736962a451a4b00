#include "core/stored_queue/records.hpp"

#include <xxhash.h>

#include <cstring>

namespace banyan {
namespace {

uint64_t compute_checksum(const Frame& frame) {
  return XXH3_64bits_withSeed(frame.header.data(), frame.header.size(), frame.type);
}

}  // namespace

void append_record(std::string& records, const Frame& frame) {
  const uint64_t checksum = compute_checksum(frame);
  const Frame record{
      frame.type, frame.header,
      Bytes(nullptr, {reinterpret_cast<const uint8_t*>(&checksum), sizeof checksum})};
  const size_t offset = records.size();
  records.resize(offset + get_encoded_size(record));
  encode_frame(record, reinterpret_cast<uint8_t*>(records.data() + offset));
}

size_t visit_records(const Bytes& records, const std::function<void(const Frame&)>& visit) {
  size_t offset = 0;
  while (const auto frame = decode_frame(records.get_slice(offset, records.size() - offset))) {
    const uint64_t checksum = compute_checksum(*frame);
    if (frame->payload.size() != sizeof checksum ||
        std::memcmp(frame->payload.data(), &checksum, sizeof checksum) != 0) {
      break;
    }
    visit(*frame);
    offset += get_encoded_size(*frame);
  }
  return offset;
}

}  // namespace banyan
