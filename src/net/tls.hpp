// TLS 1.3 with an external pre-shared key and AES-128-GCM, without certificates, tickets or I/O.
// libssl performs the handshake, and then passes its traffic secrets to a TlsRecordLayer.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "net/tls_record_layer.hpp"

namespace banyan::net {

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

 private:
  friend class TlsSession;

  std::vector<uint8_t> key_;
  bool has_forward_secrecy_;
  std::mutex mutex_;
  std::array<uint8_t, 32> pre_shared_key_{};
  SSL_CTX* context_ = nullptr;
  TlsAlgorithms algorithms_;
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

  // Consumes ciphertext from the front of `input` and appends ciphertext to `output`. Must not be
  // called again after kComplete.
  HandshakeStatus advance_handshake(ByteSpan& input, std::vector<uint8_t>& output);
  // As in TlsRecordLayer. Both require a complete handshake.
  std::optional<size_t> decrypt_bytes(ByteSpan& input, std::span<uint8_t> plaintext) {
    return records_.decrypt_bytes(input, plaintext);
  }
  [[nodiscard]] bool encrypt_bytes(ByteSpan plaintext, std::vector<uint8_t>& output) {
    return records_.encrypt_bytes(plaintext, output);
  }

 private:
  friend class TlsContext;
  struct Callbacks;

  static void handle_secret(const SSL* ssl, const char* line);

  const TlsContext& context_;
  std::vector<uint8_t> identity_;
  SSL* ssl_ = nullptr;  // until the handshake is complete
  TlsRecordLayer records_;
  int secret_count_ = 0;  // that records_ has accepted
  // Set during a call, for the BIO.
  ByteSpan input_;
  std::vector<uint8_t>* output_ = nullptr;
};

}  // namespace banyan::net
