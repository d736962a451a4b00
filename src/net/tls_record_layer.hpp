// The records of an established TLS 1.3 connection: application data and key updates. Any other
// message is an error, because banyan's peers send no ticket and no close_notify.
#pragma once

#include <optional>

#include "net/tls_record_cipher.hpp"

namespace banyan::net {

inline constexpr size_t kMaxTlsPlaintextBytes = 16384;
// The header, the content type and the tag.
inline constexpr size_t kTlsRecordOverheadBytes = kTlsHeaderBytes + 1 + kTlsTagBytes;
// Well below AES-GCM's limit of records per key.
inline constexpr uint64_t kRecordsPerKey = uint64_t{1} << 18;

class TlsRecordLayer {
 public:
  explicit TlsRecordLayer(const TlsAlgorithms& algorithms)
      : encryptor_(algorithms, TlsRecordCipher::Direction::kEncrypt),
        decryptor_(algorithms, TlsRecordCipher::Direction::kDecrypt) {}

  TlsRecordCipher& get_encryptor() { return encryptor_; }
  TlsRecordCipher& get_decryptor() { return decryptor_; }

  // Appends the ciphertext of at most kMaxTlsPlaintextBytes to `output`.
  [[nodiscard]] bool encrypt_bytes(ByteSpan plaintext, std::vector<uint8_t>& output);
  // Consumes ciphertext from the front of `input`. Returns the size of the authenticated plaintext,
  // 0 once `input` is exhausted, or nullopt on an error. `plaintext` must not be empty.
  std::optional<size_t> decrypt_bytes(ByteSpan& input, std::span<uint8_t> plaintext);

 private:
  // Returns 0 for an incomplete record, and for one without application data.
  std::optional<size_t> decrypt_next_record(ByteSpan& input, std::span<uint8_t> plaintext);
  // Moves bytes from `input` to buffer_ until that has `size` bytes. Returns whether it has.
  bool fill_buffer(ByteSpan& input, size_t size);
  // Returns the application data of a decrypted record.
  std::optional<ByteSpan> handle_inner_plaintext(ByteSpan inner);
  size_t take_unread_bytes(ByteSpan input, std::span<uint8_t> plaintext);

  TlsRecordCipher encryptor_;
  TlsRecordCipher decryptor_;
  // A record that spans inputs or exceeds the caller's space. An idle link has no allocation.
  std::vector<uint8_t> buffer_;
  ByteSpan unread_bytes_;  // plaintext in buffer_
};

}  // namespace banyan::net
