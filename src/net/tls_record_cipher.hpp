// The record protection of RFC 8446, sections 5.2, 5.3, 7.2 and 7.3, for TLS_AES_128_GCM_SHA256 and
// one direction of a link. libssl would copy each record through a buffer of its own, twice.
#pragma once

#include <openssl/types.h>

#include <array>
#include <vector>

#include "wire/bytes.hpp"

namespace banyan::net {

inline constexpr size_t kTlsHeaderBytes = 5;
inline constexpr size_t kTlsTagBytes = 16;

enum class TlsContentType : uint8_t { kHandshake = 22, kApplicationData = 23 };

struct TlsAlgorithms {
  EVP_CIPHER* cipher = nullptr;
  EVP_KDF* key_derivation = nullptr;
};

class TlsRecordCipher {
 public:
  using Secret = std::array<uint8_t, 32>;
  enum class Direction : uint8_t { kEncrypt, kDecrypt };

  // `algorithms` must outlive the cipher.
  TlsRecordCipher(const TlsAlgorithms& algorithms, Direction direction);
  TlsRecordCipher(const TlsRecordCipher&) = delete;
  TlsRecordCipher& operator=(const TlsRecordCipher&) = delete;
  ~TlsRecordCipher();

  // Records are refused until this has succeeded, and after any failure.
  [[nodiscard]] bool set_secret(const Secret& secret);
  // Replaces the secret with its next generation.
  [[nodiscard]] bool update_secret();
  // The number of records under the current secret.
  uint64_t get_record_count() const { return record_count_; }

  // Appends one record to `output`.
  [[nodiscard]] bool encrypt_record(TlsContentType type, ByteSpan content,
                                    std::vector<uint8_t>& output);
  // Writes what lies between the header and the tag of `record` to `output`, which may be that
  // range itself. `record` must include both. The output is not authentic if this returns false.
  [[nodiscard]] bool decrypt_record(ByteSpan record, uint8_t* output);

 private:
  bool expand_secret(std::string_view label, std::span<uint8_t> output) const;
  bool start_record(const uint8_t* header);

  const TlsAlgorithms& algorithms_;
  EVP_CIPHER_CTX* context_;
  bool is_encrypting_;
  bool is_usable_ = false;
  uint64_t record_count_ = 0;
  std::array<uint8_t, 12> iv_{};
  Secret secret_{};
};

}  // namespace banyan::net
