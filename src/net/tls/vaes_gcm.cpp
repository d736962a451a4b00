#include "net/tls/vaes_gcm.hpp"

#ifndef BANYAN_HAS_VAES_GCM

const char* banyan::net::load_vaes_gcm_provider() { return nullptr; }

#else

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>
#include <stdbool.h>  // NOLINT(modernize-deprecated-headers): the next header uses _Bool
#include <sys/platform/x86.h>

#include <array>
#include <cstring>
#include <new>
#include <utility>

// The header declares only the older variants. Its dispatcher would link every algorithm.
extern "C" {
decltype(aes_gcm_precomp_128_avx_gen4) aes_gcm_precomp_128_vaes_avx512;
decltype(aes_gcm_init_128_avx_gen4) aes_gcm_init_128_vaes_avx512;
decltype(aes_gcm_enc_128_update_avx_gen4) aes_gcm_enc_128_update_vaes_avx512;
decltype(aes_gcm_dec_128_update_avx_gen4) aes_gcm_dec_128_update_vaes_avx512;
decltype(aes_gcm_enc_128_finalize_avx_gen4) aes_gcm_enc_128_finalize_vaes_avx512;
decltype(aes_gcm_dec_128_finalize_avx_gen4) aes_gcm_dec_128_finalize_vaes_avx512;
}

namespace banyan::net {
namespace {

constexpr size_t kKeySize = 16;
constexpr size_t kIvSize = 12;
constexpr size_t kTagSize = 16;

struct Cipher {
  enum class State : uint8_t { kAwaitsIv, kAwaitsAdditionalData, kAwaitsData };

  alignas(64) gcm_key_data key;
  gcm_context_data record;
  std::array<uint8_t, kIvSize> iv;
  std::array<uint8_t, kTagSize> tag;
  State state;
  bool is_encrypting;
  bool has_key;
  bool has_tag;
};

Cipher* create_cipher(void* /*provider*/) { return new (std::nothrow) Cipher{}; }

void destroy_cipher(Cipher* cipher) {
  if (cipher != nullptr) OPENSSL_cleanse(cipher, sizeof *cipher);
  delete cipher;
}

int set_cipher_parameters(Cipher* cipher, const OSSL_PARAM* parameters) {
  const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return 1;
  if (cipher->is_encrypting || tag->data == nullptr || tag->data_size != kTagSize) return 0;
  std::memcpy(cipher->tag.data(), tag->data, kTagSize);
  cipher->has_tag = true;
  return 1;
}

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  static constexpr std::array<std::pair<const char*, size_t>, 6> kValues{
      {{OSSL_CIPHER_PARAM_IVLEN, kIvSize},
       {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1},
       {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}};
  for (const auto& [name, value] : kValues) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, name);
    if (parameter != nullptr && OSSL_PARAM_set_size_t(parameter, value) != 1) return 0;
  }
  return 1;
}

int get_cipher_parameters(Cipher* cipher, OSSL_PARAM* parameters) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return get_algorithm_parameters(parameters);
  if (!cipher->is_encrypting || !cipher->has_tag) return 0;
  return OSSL_PARAM_set_octet_string(tag, cipher->tag.data(), kTagSize);
}

template <bool kIsEncrypting>
int initialize_cipher(Cipher* cipher, const uint8_t* key, size_t key_size, const uint8_t* iv,
                      size_t iv_size, const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_size != kKeySize) || (iv != nullptr && iv_size != kIvSize)) return 0;
  cipher->is_encrypting = kIsEncrypting;
  cipher->has_tag = false;
  if (key != nullptr) {
    aes_keyexp_128_enc_avx512(key, cipher->key.expanded_keys);
    aes_gcm_precomp_128_vaes_avx512(&cipher->key);
    cipher->has_key = true;
  }
  if (iv != nullptr) std::memcpy(cipher->iv.data(), iv, kIvSize);
  cipher->state = iv != nullptr && cipher->has_key ? Cipher::State::kAwaitsAdditionalData
                                                   : Cipher::State::kAwaitsIv;
  return set_cipher_parameters(cipher, parameters);
}

// Without an `output`, the input is the additional data.
int update_cipher(Cipher* cipher, uint8_t* output, size_t* output_size, size_t output_capacity,
                  const uint8_t* input, size_t size) {
  *output_size = size;
  if (output == nullptr) {
    if (cipher->state != Cipher::State::kAwaitsAdditionalData) return 0;
    aes_gcm_init_128_vaes_avx512(&cipher->key, &cipher->record, cipher->iv.data(), input, size);
    cipher->state = Cipher::State::kAwaitsData;
    return 1;
  }
  if (cipher->state != Cipher::State::kAwaitsData || output_capacity < size) return 0;
  const auto update = cipher->is_encrypting ? aes_gcm_enc_128_update_vaes_avx512
                                            : aes_gcm_dec_128_update_vaes_avx512;
  update(&cipher->key, &cipher->record, output, input, size);
  return 1;
}

int finalize_cipher(Cipher* cipher, uint8_t* /*output*/, size_t* output_size,
                    size_t /*output_capacity*/) {
  *output_size = 0;
  if (std::exchange(cipher->state, Cipher::State::kAwaitsIv) != Cipher::State::kAwaitsData) {
    return 0;
  }
  if (cipher->is_encrypting) {
    aes_gcm_enc_128_finalize_vaes_avx512(&cipher->key, &cipher->record, cipher->tag.data(),
                                         kTagSize);
    cipher->has_tag = true;
    return 1;
  }
  std::array<uint8_t, kTagSize> tag{};
  aes_gcm_dec_128_finalize_vaes_avx512(&cipher->key, &cipher->record, tag.data(), kTagSize);
  return cipher->has_tag && CRYPTO_memcmp(tag.data(), cipher->tag.data(), kTagSize) == 0 ? 1 : 0;
}

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const std::array dispatch_table{
      make_dispatch_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, update_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finalize_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
      OSSL_DISPATCH{}};
  static const std::array<OSSL_ALGORITHM, 2> algorithms{
      {{"AES-128-GCM:id-aes128-GCM", "provider=vaes", dispatch_table.data()}, {}}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? algorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** /*provider*/) {
  static const std::array dispatch_table{
      make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_algorithms), OSSL_DISPATCH{}};
  *functions = dispatch_table.data();
  return 1;
}

bool has_required_instructions() {
  return CPU_FEATURE_ACTIVE(VAES) && CPU_FEATURE_ACTIVE(VPCLMULQDQ) &&
         CPU_FEATURE_ACTIVE(AVX512F) && CPU_FEATURE_ACTIVE(AVX512BW) &&
         CPU_FEATURE_ACTIVE(AVX512DQ) && CPU_FEATURE_ACTIVE(AVX512VL) && CPU_FEATURE_ACTIVE(BMI2);
}

OSSL_PROVIDER* load_provider() {
  if (!has_required_instructions()) return nullptr;
  if (OSSL_PROVIDER_add_builtin(nullptr, "vaes", initialize_provider) != 1) return nullptr;
  return OSSL_PROVIDER_try_load(nullptr, "vaes", /*retain_fallbacks=*/1);
}

}  // namespace

const char* load_vaes_gcm_provider() {
  // Never unloaded. volatile keeps the pointer in memory, where LeakSanitizer finds it.
  static const OSSL_PROVIDER* const volatile provider = load_provider();
  return provider != nullptr ? "?provider=vaes" : nullptr;
}

}  // namespace banyan::net

#endif
