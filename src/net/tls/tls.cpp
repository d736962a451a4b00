#include "net/tls/tls.hpp"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstring>
#include <stdexcept>

namespace banyan::net {
namespace {

constexpr std::array<uint8_t, 2> kCipherSuiteId{0x13, 0x01};  // TLS_AES_128_GCM_SHA256

void check_result(bool is_successful, const char* operation) {
  if (is_successful) return;
  throw std::runtime_error(
      fmt::format("cannot {}: OpenSSL error {:08X}", operation, ERR_get_error()));
}

}  // namespace

TlsContext::TlsContext(std::vector<uint8_t> key, bool has_forward_secrecy)
    : key_(std::move(key)), has_forward_secrecy_(has_forward_secrecy) {
  if (key_.empty()) throw std::runtime_error("the network key is empty");
}

TlsContext::~TlsContext() { SSL_CTX_free(context_); }

void TlsContext::initialize() {
  const std::scoped_lock lock(mutex_);
  if (context_ != nullptr) return;
  // OPENSSL_init_ssl requests the legacy algorithm tables unless an earlier call declined them.
  constexpr uint64_t kFlags = OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ADD_ALL_CIPHERS |
                              OPENSSL_INIT_NO_ADD_ALL_DIGESTS | OPENSSL_INIT_NO_ATEXIT |
                              OPENSSL_INIT_NO_LOAD_CRYPTO_STRINGS;
  check_result(OPENSSL_init_crypto(kFlags, nullptr) == 1 &&
                   OPENSSL_init_ssl(kFlags | OPENSSL_INIT_NO_LOAD_SSL_STRINGS, nullptr) == 1,
               "initialize TLS");
  check_result(EVP_Q_digest(nullptr, "SHA2-256", nullptr, key_.data(), key_.size(),
                            pre_shared_key_.data(), nullptr) == 1,
               "hash the key");
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_method()),
                                                            SSL_CTX_free);
  check_result(context && SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) == 1 &&
                   SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256") == 1 &&
                   SSL_CTX_set1_groups_list(context.get(), "X25519") == 1 &&
                   SSL_CTX_set_num_tickets(context.get(), 0) == 1,
               "create a TLS context");
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_clear_options(context.get(), SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_TICKET);
  if (!has_forward_secrecy_) SSL_CTX_set_options(context.get(), SSL_OP_ALLOW_NO_DHE_KEX);
  context_ = context.release();
}

std::array<uint8_t, 32> TlsContext::sign_message(ByteSpan message) {
  initialize();
  std::array<uint8_t, 32> signature{};
  check_result(EVP_Q_mac(nullptr, "HMAC", nullptr, "SHA2-256", nullptr, pre_shared_key_.data(),
                         pre_shared_key_.size(), message.data(), message.size(), signature.data(),
                         signature.size(), nullptr) != nullptr,
               "sign a message");
  return signature;
}

void TlsContext::warm_up() {
  const std::array<uint8_t, 1> identity{};
  TlsSession client(*this, TlsSession::Role::kClient, identity);
  TlsSession server(*this, TlsSession::Role::kServer, identity);
  std::vector<uint8_t> flight;
  for (TlsSession* session : {&client, &server, &client, &server}) {
    const std::vector<uint8_t> received = std::exchange(flight, {});
    ByteSpan input(received);
    session->advance_handshake(input, flight);
  }
}

struct TlsSession::Callbacks {
  static TlsSession& get_owner(SSL* ssl) {
    return *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  }
  static TlsSession& get_owner(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }

  static int create_key(SSL* ssl, SSL_SESSION** session) {
    const auto& key = get_owner(ssl).context_.pre_shared_key_;
    *session = SSL_SESSION_new();
    if (*session != nullptr && SSL_SESSION_set1_master_key(*session, key.data(), key.size()) == 1 &&
        SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, kCipherSuiteId.data())) == 1 &&
        SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION) == 1) {
      return 1;
    }
    SSL_SESSION_free(std::exchange(*session, nullptr));
    return 0;
  }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const uint8_t** identity, size_t* size,
                       SSL_SESSION** session) {
    *identity = get_owner(ssl).identity_.data();
    *size = get_owner(ssl).identity_.size();
    return create_key(ssl, session);
  }

  static int find_key(SSL* ssl, const uint8_t* identity, size_t size, SSL_SESSION** session) {
    if (!std::ranges::equal(ByteSpan(identity, size), get_owner(ssl).identity_)) return 0;
    return create_key(ssl, session);
  }

  static int read_input(BIO* bio, char* data, size_t capacity, size_t* size) {
    ByteSpan& input = get_owner(bio).input_;
    BIO_clear_retry_flags(bio);
    *size = std::min(capacity, input.size());
    if (*size == 0) {
      BIO_set_retry_read(bio);
      return 0;
    }
    std::memcpy(data, input.data(), *size);
    input = input.subspan(*size);
    return 1;
  }

  // Without an output, the data is the alert of a failed decryption, and is dropped.
  static int write_output(BIO* bio, const char* data, size_t size, size_t* written_size) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(data);
    if (auto* output = get_owner(bio).output_) output->insert(output->end(), bytes, bytes + size);
    *written_size = size;
    return 1;
  }

  static long handle_control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static const BIO_METHOD* create_bio_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "banyan");
    check_result(method != nullptr, "create a BIO method");
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(method, handle_control);
    return method;
  }
};

TlsSession::TlsSession(TlsContext& context, Role role, ByteSpan identity)
    : context_(context), identity_(identity.begin(), identity.end()) {
  context.initialize();
  static const BIO_METHOD* const bio_method = Callbacks::create_bio_method();
  ssl_ = SSL_new(context.context_);
  BIO* bio = BIO_new(bio_method);
  check_result(ssl_ != nullptr && bio != nullptr, "create a TLS session");
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_app_data(ssl_, this);
  if (role == Role::kClient) {
    // No certificate is trusted, so a server that answers with one fails verification.
    SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);
    SSL_set_psk_use_session_callback(ssl_, Callbacks::offer_key);
    SSL_set_connect_state(ssl_);
    return;
  }
  // OpenSSL 3.0 selects the psk_ke mode only if the two ends have no group in common.
  if (!context.has_forward_secrecy_) SSL_set1_groups_list(ssl_, "X448");
  SSL_set_psk_find_session_callback(ssl_, Callbacks::find_key);
  SSL_set_accept_state(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

TlsSession::HandshakeStatus TlsSession::advance_handshake(ByteSpan& input,
                                                          std::vector<uint8_t>& output) {
  input_ = input;
  output_ = &output;
  const int result = SSL_do_handshake(ssl_);
  input = std::exchange(input_, {});
  output_ = nullptr;
  if (result == 1) {
    return SSL_session_reused(ssl_) == 1 ? HandshakeStatus::kComplete : HandshakeStatus::kFailed;
  }
  if (SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ) return HandshakeStatus::kIncomplete;
  const int reason = ERR_GET_REASON(ERR_peek_error());
  ERR_clear_error();
  // The alert for a wrong binder depends on the server's OpenSSL version.
  return reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR || reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER
             ? HandshakeStatus::kKeyRejected
             : HandshakeStatus::kFailed;
}

std::optional<size_t> TlsSession::decrypt_bytes(ByteSpan& input, std::span<uint8_t> plaintext) {
  if (input.empty() && SSL_pending(ssl_) == 0) return 0;
  input_ = input;
  size_t size = 0;
  const int result = SSL_read_ex(ssl_, plaintext.data(), plaintext.size(), &size);
  input = std::exchange(input_, {});
  if (result == 1) return size;
  if (SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ) return 0;
  ERR_clear_error();
  return std::nullopt;
}

bool TlsSession::encrypt_bytes(ByteSpan plaintext, std::vector<uint8_t>& output) {
  if (++record_count_ % kRecordsPerKey == 0) SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED);
  output_ = &output;
  size_t size = 0;
  const int result = SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &size);
  output_ = nullptr;
  if (result != 1) ERR_clear_error();
  return result == 1;
}

}  // namespace banyan::net
