// Checks banyan's records against those of libssl.
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <random>

#include "net/tls.hpp"

namespace banyan::net {
namespace {

using ByteVector = std::vector<uint8_t>;

constexpr std::string_view kKey = "key";

int find_key(SSL* ssl, const uint8_t* /*identity*/, size_t /*size*/, SSL_SESSION** session) {
  constexpr std::array<uint8_t, 2> kCipherSuiteId{0x13, 0x01};
  std::array<uint8_t, 32> key{};
  EVP_Q_digest(nullptr, "SHA2-256", nullptr, kKey.data(), kKey.size(), key.data(), nullptr);
  *session = SSL_SESSION_new();
  SSL_SESSION_set1_master_key(*session, key.data(), key.size());
  SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, kCipherSuiteId.data()));
  return SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION);
}

// A TlsSession that is connected to a plain libssl server.
class TlsRecordLayerTest : public testing::Test {
 protected:
  void SetUp() override {
    SSL_set_ciphersuites(peer_.get(), "TLS_AES_128_GCM_SHA256");
    SSL_set_num_tickets(peer_.get(), 0);
    SSL_set_psk_find_session_callback(peer_.get(), find_key);
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_accept_state(peer_.get());
    for (const auto expected :
         {TlsSession::HandshakeStatus::kIncomplete, TlsSession::HandshakeStatus::kComplete}) {
      const ByteVector flight = take_peer_output();
      ByteSpan input = flight;
      ByteVector output;
      ASSERT_EQ(session_.advance_handshake(input, output), expected);
      BIO_write(SSL_get_rbio(peer_.get()), output.data(), static_cast<int>(output.size()));
      SSL_do_handshake(peer_.get());
    }
    ASSERT_EQ(SSL_is_init_finished(peer_.get()), 1);
  }

  ByteVector take_peer_output() {
    ByteVector bytes(BIO_ctrl_pending(SSL_get_wbio(peer_.get())));
    BIO_read(SSL_get_wbio(peer_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  ByteVector encrypt_at_peer(ByteSpan plaintext) {
    SSL_write(peer_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
    return take_peer_output();
  }

  ByteVector decrypt_at_peer(ByteSpan ciphertext, size_t max_size) {
    BIO_write(SSL_get_rbio(peer_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
    ByteVector plaintext(max_size);
    size_t size = 0;
    SSL_read_ex(peer_.get(), plaintext.data(), plaintext.size(), &size);
    plaintext.resize(size);
    return plaintext;
  }

  // Splits the ciphertext and the plaintext at random, and loops as Connection does.
  std::optional<ByteVector> decrypt_stream(ByteSpan ciphertext) {
    ByteVector plaintext;
    while (!ciphertext.empty()) {
      const ByteSpan part = ciphertext.first(std::min(ciphertext.size(), draw_size(16)));
      ciphertext = ciphertext.subspan(part.size());
      const ByteVector received(part.begin(), part.end());
      ByteSpan input = received;
      for (bool has_more = true; has_more;) {
        ByteVector space(draw_size(16));
        const std::optional<size_t> size = session_.decrypt_bytes(input, space);
        if (!size) return std::nullopt;
        plaintext.insert(plaintext.end(), space.data(), space.data() + *size);
        has_more = !input.empty() || *size == space.size();
      }
    }
    return plaintext;
  }

  // From 1 to 2^max_exponent, with every magnitude about equally likely.
  size_t draw_size(size_t max_exponent) {
    const size_t limit = size_t{1} << random_() % (max_exponent + 1);
    return random_() % 4 == 0 ? limit : 1 + random_() % limit;
  }

  ByteVector draw_plaintext() {
    ByteVector bytes(draw_size(14));
    std::ranges::generate(bytes, [&] { return random_() % 3; });  // often ends like padding
    return bytes;
  }

  std::mt19937 random_{1};
  TlsContext context_{{kKey.begin(), kKey.end()}, /*has_forward_secrecy=*/true};
  TlsSession session_{context_, TlsSession::Role::kClient, as_byte_span("identity")};
  std::shared_ptr<SSL_CTX> peer_context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::shared_ptr<SSL> peer_{SSL_new(peer_context_.get()), SSL_free};
};

TEST_F(TlsRecordLayerTest, LibsslDecryptsRecordsAcrossAKeyUpdate) {
  int key_update_count = 0;
  for (uint64_t index = 0; index < kRecordsPerKey + 1000; ++index) {
    const ByteVector plaintext = index % 256 == 0 ? draw_plaintext() : ByteVector{1};
    ByteVector ciphertext;
    ASSERT_TRUE(session_.encrypt_bytes(plaintext, ciphertext));
    ASSERT_EQ(decrypt_at_peer(ciphertext, plaintext.size() + 1), plaintext);
    if (ciphertext.size() > plaintext.size() + kTlsRecordOverheadBytes) ++key_update_count;
  }
  EXPECT_EQ(key_update_count, 1);
}

TEST_F(TlsRecordLayerTest, DecryptsLibsslRecordsWithPaddingAndKeyUpdatesAtAnySplit) {
  ByteVector expected;
  ByteVector ciphertext;
  for (int index = 0; index < 3000; ++index) {
    if (index % 500 == 499) SSL_key_update(peer_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_set_block_padding(peer_.get(), index % 3 == 0 ? 64 : 0);
    const ByteVector plaintext = draw_plaintext();
    std::ranges::copy(plaintext, std::back_inserter(expected));
    std::ranges::copy(encrypt_at_peer(plaintext), std::back_inserter(ciphertext));
  }
  EXPECT_TRUE(decrypt_stream(ciphertext) == expected);
}

TEST_F(TlsRecordLayerTest, RejectsAReplayedRecordAndAllLaterOnes) {
  const ByteVector record = encrypt_at_peer(as_byte_span("first"));
  EXPECT_TRUE(decrypt_stream(record));
  EXPECT_FALSE(decrypt_stream(record));
  encrypt_at_peer(as_byte_span("second"));
  EXPECT_FALSE(decrypt_stream(encrypt_at_peer(as_byte_span("third"))));
}

TEST_F(TlsRecordLayerTest, RejectsTheSuccessorOfADroppedRecord) {
  encrypt_at_peer(as_byte_span("first"));
  EXPECT_FALSE(decrypt_stream(encrypt_at_peer(as_byte_span("second"))));
}

TEST_F(TlsRecordLayerTest, RejectsItsOwnRecord) {
  ByteVector record;
  ASSERT_TRUE(session_.encrypt_bytes(as_byte_span("first"), record));
  EXPECT_FALSE(decrypt_stream(record));
}

TEST_F(TlsRecordLayerTest, RejectsAnAlert) {
  SSL_shutdown(peer_.get());
  EXPECT_FALSE(decrypt_stream(take_peer_output()));
}

TEST_F(TlsRecordLayerTest, RejectsALengthBelowTheTagAndType) {
  EXPECT_FALSE(decrypt_stream(ByteVector{23, 3, 3, 0, 16}));
}

TEST_F(TlsRecordLayerTest, RejectsALengthAboveTheLimit) {
  EXPECT_FALSE(decrypt_stream(ByteVector{23, 3, 3, 0x40, 18}));
}

class ModifiedRecordTest : public TlsRecordLayerTest, public testing::WithParamInterface<size_t> {};

TEST_P(ModifiedRecordTest, IsRejected) {
  ByteVector record = encrypt_at_peer(as_byte_span("xy"));
  record.at(GetParam()) ^= 1;
  record.resize(1000);  // completes a record whose length has grown
  ByteSpan input = record;
  ByteVector plaintext(record.size());
  EXPECT_EQ(session_.decrypt_bytes(input, plaintext), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(EveryByte, ModifiedRecordTest,
                         testing::Range(size_t{0}, 2 + kTlsRecordOverheadBytes));

}  // namespace
}  // namespace banyan::net
