#include "net/tls/vaes_gcm.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <memory>
#include <random>

namespace banyan::net {
namespace {

struct Record {
  std::array<uint8_t, 16> key{};
  std::array<uint8_t, 12> iv{};
  std::array<uint8_t, 5> header{};
  std::array<uint8_t, 16> tag{};
  std::vector<uint8_t> data;
};

auto fetch_cipher(const char* properties) {
  return std::shared_ptr<EVP_CIPHER>(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", properties),
                                     EVP_CIPHER_free);
}

// Encrypts or decrypts in place. Returns false if authentication fails.
bool transform_record(const EVP_CIPHER* cipher, bool is_encrypting, Record& record) {
  const std::shared_ptr<EVP_CIPHER_CTX> owner(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  uint8_t* data = record.data.data();
  int size = 0;
  return EVP_CipherInit(context, cipher, record.key.data(), record.iv.data(),
                        is_encrypting ? 1 : 0) == 1 &&
         (is_encrypting ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, record.tag.data()) == 1) &&
         EVP_CipherUpdate(context, nullptr, &size, record.header.data(), 5) == 1 &&
         EVP_CipherUpdate(context, data, &size, data, static_cast<int>(record.data.size())) == 1 &&
         EVP_CipherFinal_ex(context, data + size, &size) == 1 &&
         (!is_encrypting ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, record.tag.data()) == 1);
}

TEST(VaesGcmTest, MatchesOpenSslAndRejectsModifiedRecords) {
  const char* properties = load_vaes_gcm_provider();
  if (properties == nullptr) GTEST_SKIP() << "the processor or the build has no VAES support";
  const auto cipher = fetch_cipher(properties);
  const auto reference_cipher = fetch_cipher("provider=default");
  ASSERT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher.get())), "vaes");

  std::mt19937 random(1);
  const auto draw_byte = [&] { return static_cast<uint8_t>(random()); };
  for (size_t size = 1; size <= 16385; size += size <= 2048 ? 1 : 512) {
    Record original{.data = std::vector<uint8_t>(size)};
    std::ranges::generate(original.key, draw_byte);
    std::ranges::generate(original.iv, draw_byte);
    std::ranges::generate(original.header, draw_byte);
    std::ranges::generate(original.data, draw_byte);
    Record expected = original;
    Record record = original;
    ASSERT_TRUE(transform_record(reference_cipher.get(), true, expected));
    ASSERT_TRUE(transform_record(cipher.get(), true, record));
    ASSERT_EQ(record.data, expected.data);
    ASSERT_EQ(record.tag, expected.tag);

    std::array modified_records{record, record, record};
    modified_records[0].data[random() % size] ^= 1;
    modified_records[1].header[random() % 5] ^= 1;
    modified_records[2].tag[random() % 16] ^= 1;
    for (Record& modified : modified_records) {
      ASSERT_FALSE(transform_record(cipher.get(), false, modified));
    }
    ASSERT_TRUE(transform_record(cipher.get(), false, record));
    ASSERT_EQ(record.data, original.data);
  }
}

}  // namespace
}  // namespace banyan::net
