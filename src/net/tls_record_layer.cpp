#include "net/tls_record_layer.hpp"

#include <cstring>

namespace banyan::net {
namespace {

// A KeyUpdate message with update_not_requested.
constexpr std::array<uint8_t, 5> kKeyUpdate{24, 0, 0, 1, 0};
constexpr size_t kMaxRecordBytes = kMaxTlsPlaintextBytes + kTlsRecordOverheadBytes;

// Includes the header. The other bytes of the header are authenticated with the record.
size_t get_record_size(ByteSpan header) {
  return kTlsHeaderBytes + (size_t{header[3]} << 8 | header[4]);
}

}  // namespace

bool TlsRecordLayer::encrypt_bytes(ByteSpan plaintext, std::vector<uint8_t>& output) {
  if (plaintext.size() > kMaxTlsPlaintextBytes) return false;
  if (encryptor_.get_record_count() >= kRecordsPerKey &&
      !(encryptor_.encrypt_record(TlsContentType::kHandshake, kKeyUpdate, output) &&
        encryptor_.update_secret())) {
    return false;
  }
  return encryptor_.encrypt_record(TlsContentType::kApplicationData, plaintext, output);
}

bool TlsRecordLayer::fill_buffer(ByteSpan& input, size_t size) {
  if (buffer_.size() >= size) return true;
  const size_t count = std::min(size - buffer_.size(), input.size());
  buffer_.insert(buffer_.end(), input.data(), input.data() + count);
  input = input.subspan(count);
  return buffer_.size() == size;
}

std::optional<size_t> TlsRecordLayer::decrypt_bytes(ByteSpan& input, std::span<uint8_t> plaintext) {
  if (!unread_bytes_.empty()) return take_unread_bytes(input, plaintext);
  std::optional<size_t> size = 0;
  while (size == 0U && !input.empty()) size = decrypt_next_record(input, plaintext);
  return size;
}

std::optional<size_t> TlsRecordLayer::decrypt_next_record(ByteSpan& input,
                                                          std::span<uint8_t> plaintext) {
  const bool has_header_in_input = buffer_.empty() && input.size() >= kTlsHeaderBytes;
  if (!has_header_in_input && !fill_buffer(input, kTlsHeaderBytes)) return 0;
  const size_t record_size = get_record_size(has_header_in_input ? input : ByteSpan(buffer_));
  if (record_size < kTlsRecordOverheadBytes || record_size > kMaxRecordBytes) return std::nullopt;

  const size_t inner_size = record_size - kTlsHeaderBytes - kTlsTagBytes;
  const bool fits_plaintext = inner_size <= plaintext.size();
  ByteSpan record;
  if (has_header_in_input && record_size <= input.size() && fits_plaintext) {
    record = input.first(record_size);
    input = input.subspan(record_size);
  } else {
    buffer_.reserve(record_size);
    if (!fill_buffer(input, record_size)) return 0;
    record = buffer_;
  }
  uint8_t* output = fits_plaintext ? plaintext.data() : buffer_.data() + kTlsHeaderBytes;
  if (!decryptor_.decrypt_record(record, output)) return std::nullopt;
  const std::optional<ByteSpan> data = handle_inner_plaintext({output, inner_size});
  if (!data) return std::nullopt;
  if (!fits_plaintext) unread_bytes_ = *data;
  return take_unread_bytes(input, plaintext) + (fits_plaintext ? data->size() : 0);
}

std::optional<ByteSpan> TlsRecordLayer::handle_inner_plaintext(ByteSpan inner) {
  while (inner.size() > 1 && inner.back() == 0) inner = inner.first(inner.size() - 1);  // padding
  const auto type = static_cast<TlsContentType>(inner.back());
  const ByteSpan content = inner.first(inner.size() - 1);
  if (type == TlsContentType::kApplicationData) return content;
  if (type == TlsContentType::kHandshake && std::ranges::equal(content, kKeyUpdate) &&
      decryptor_.update_secret()) {
    return ByteSpan();
  }
  return std::nullopt;
}

size_t TlsRecordLayer::take_unread_bytes(ByteSpan input, std::span<uint8_t> plaintext) {
  const size_t size = std::min(unread_bytes_.size(), plaintext.size());
  if (size > 0) std::memcpy(plaintext.data(), unread_bytes_.data(), size);
  unread_bytes_ = unread_bytes_.subspan(size);
  if (!unread_bytes_.empty()) return size;
  buffer_.clear();
  if (input.empty()) buffer_.shrink_to_fit();
  return size;
}

}  // namespace banyan::net
