// TLS 1.3 with an external pre-shared key and AES-128-GCM, without certificates, tickets or I/O.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "wire/bytes.hpp"

namespace banyan::net {

inline constexpr size_t kMaxTlsPlaintextBytes = 16384;
inline constexpr size_t kTlsRecordOverheadBytes = 22;  // header, content type and tag
// Well below AES-GCM's limit of records per key. OpenSSL does not update keys by itself.
inline constexpr uint64_t kRecordsPerKey = uint64_t{1} << 18;

// Thread-safe. Initializes OpenSSL on first use, so that a daemon spawns its children before that.
class TlsContext {
 public:
  TlsContext(std::vector<uint8_t> key, bool has_forward_secrecy);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  // Idempotent. Throws std::runtime_error if OpenSSL fails.
  void initialize();
  // Runs a handshake in memory, which takes the page faults and algorithm fetches of the first one.
  void warm_up();
  // HMAC-SHA256 under the key. Throws as initialize does.
  std::array<uint8_t, 32> sign_message(ByteSpan message);

 private:
  friend class TlsSession;

  std::vector<uint8_t> key_;
  bool has_forward_secrecy_;
  std::mutex mutex_;
  std::array<uint8_t, 32> pre_shared_key_{};
  SSL_CTX* context_ = nullptr;
};

class TlsSession {
 public:
  enum class Role : uint8_t { kClient, kServer };
  enum class HandshakeStatus : uint8_t { kIncomplete, kComplete, kKeyRejected, kFailed };

  // The handshake succeeds only if both ends have the same key and `identity`.
  TlsSession(TlsContext& context, Role role, ByteSpan identity);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // These consume ciphertext from the front of `input` and append ciphertext to `output`.
  HandshakeStatus advance_handshake(ByteSpan& input, std::vector<uint8_t>& output);
  // Returns the size of the plaintext, 0 once `input` is exhausted, or nullopt on an error.
  std::optional<size_t> decrypt_bytes(ByteSpan& input, std::span<uint8_t> plaintext);
  [[nodiscard]] bool encrypt_bytes(ByteSpan plaintext, std::vector<uint8_t>& output);

 private:
  struct Callbacks;

  const TlsContext& context_;
  std::vector<uint8_t> identity_;
  SSL* ssl_ = nullptr;
  uint64_t record_count_ = 0;
  // Set during a call, for the BIO.
  ByteSpan input_;
  std::vector<uint8_t>* output_ = nullptr;
};

}  // namespace banyan::net
