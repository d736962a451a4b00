#include "net/tls_record_cipher.hpp"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

namespace banyan::net {
namespace {

OSSL_PARAM make_octet_parameter(const char* name, ByteSpan bytes) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<uint8_t*>(bytes.data()), bytes.size());
}

}  // namespace

TlsRecordCipher::TlsRecordCipher(const TlsAlgorithms& algorithms, Direction direction)
    : algorithms_(algorithms),
      context_(EVP_CIPHER_CTX_new()),
      is_encrypting_(direction == Direction::kEncrypt) {}

TlsRecordCipher::~TlsRecordCipher() {
  EVP_CIPHER_CTX_free(context_);
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

bool TlsRecordCipher::expand_secret(std::string_view label, std::span<uint8_t> output) const {
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>("SHA2-256"), 0),
      make_octet_parameter(OSSL_KDF_PARAM_KEY, secret_),
      make_octet_parameter(OSSL_KDF_PARAM_PREFIX, as_byte_span("tls13 ")),
      make_octet_parameter(OSSL_KDF_PARAM_LABEL, as_byte_span(label)),
      OSSL_PARAM_construct_end()};
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(
      EVP_KDF_CTX_new(algorithms_.key_derivation), EVP_KDF_CTX_free);
  return context &&
         EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1;
}

bool TlsRecordCipher::set_secret(const Secret& secret) {
  secret_ = secret;
  record_count_ = 0;
  std::array<uint8_t, 16> key{};
  is_usable_ = context_ != nullptr && expand_secret("key", key) && expand_secret("iv", iv_) &&
               EVP_CipherInit_ex(context_, algorithms_.cipher, nullptr, key.data(), nullptr,
                                 is_encrypting_ ? 1 : 0) == 1;
  OPENSSL_cleanse(key.data(), key.size());
  return is_usable_;
}

bool TlsRecordCipher::update_secret() {
  Secret next_secret{};
  is_usable_ = is_usable_ && expand_secret("traffic upd", next_secret) && set_secret(next_secret);
  OPENSSL_cleanse(next_secret.data(), next_secret.size());
  return is_usable_;
}

// The nonce is the IV XOR the record's big-endian sequence number, and the header is the
// additional data.
bool TlsRecordCipher::start_record(const uint8_t* header) {
  auto nonce = iv_;
  for (size_t index = 0; index < sizeof record_count_; ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(record_count_ >> (8 * index));
  }
  ++record_count_;
  int size = 0;
  return is_usable_ &&
         EVP_CipherInit_ex(context_, nullptr, nullptr, nullptr, nonce.data(), -1) == 1 &&
         EVP_CipherUpdate(context_, nullptr, &size, header, kTlsHeaderBytes) == 1;
}

bool TlsRecordCipher::encrypt_record(TlsContentType type, ByteSpan content,
                                     std::vector<uint8_t>& output) {
  const size_t record_offset = output.size();
  const size_t inner_size = content.size() + 1;
  const size_t length = inner_size + kTlsTagBytes;
  output.insert(output.end(), {static_cast<uint8_t>(TlsContentType::kApplicationData), 3, 3,
                               static_cast<uint8_t>(length >> 8), static_cast<uint8_t>(length)});
  output.insert(output.end(), content.data(), content.data() + content.size());
  output.push_back(static_cast<uint8_t>(type));
  output.resize(output.size() + kTlsTagBytes);
  uint8_t* inner = output.data() + record_offset + kTlsHeaderBytes;
  int size = 0;
  is_usable_ =
      start_record(output.data() + record_offset) &&
      EVP_CipherUpdate(context_, inner, &size, inner, static_cast<int>(inner_size)) == 1 &&
      EVP_CipherFinal_ex(context_, inner + inner_size, &size) == 1 &&
      EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kTlsTagBytes, inner + inner_size) == 1;
  if (!is_usable_) output.resize(record_offset);
  return is_usable_;
}

bool TlsRecordCipher::decrypt_record(ByteSpan record, uint8_t* output) {
  const ByteSpan inner =
      record.subspan(kTlsHeaderBytes, record.size() - kTlsHeaderBytes - kTlsTagBytes);
  auto* tag = const_cast<uint8_t*>(record.last(kTlsTagBytes).data());
  int size = 0;
  is_usable_ = start_record(record.data()) &&
               EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kTlsTagBytes, tag) == 1 &&
               EVP_CipherUpdate(context_, output, &size, inner.data(),
                                static_cast<int>(inner.size())) == 1 &&
               EVP_CipherFinal_ex(context_, output + inner.size(), &size) == 1;
  return is_usable_;
}

}  // namespace banyan::net
