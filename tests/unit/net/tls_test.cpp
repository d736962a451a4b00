#include "net/tls/tls.hpp"

#include <gtest/gtest.h>

namespace banyan::net {
namespace {

struct SessionPair {
  explicit SessionPair(std::string_view server_identity)
      : server(context, TlsSession::Role::kServer, as_byte_span(server_identity)) {}

  // Returns the server's status.
  TlsSession::HandshakeStatus run_handshake() {
    auto status = TlsSession::HandshakeStatus::kIncomplete;
    std::vector<uint8_t> output;
    for (TlsSession* session : {&client, &server, &client, &server}) {
      const std::vector<uint8_t> flight = std::exchange(output, {});
      ByteSpan input = flight;
      status = session->advance_handshake(input, output);
    }
    return status;
  }

  std::optional<size_t> decrypt_record(ByteSpan record) {
    std::array<uint8_t, 64> plaintext{};
    return server.decrypt_bytes(record, plaintext);
  }

  TlsContext context{{1, 2, 3}, /*has_forward_secrecy=*/false};
  TlsSession client{context, TlsSession::Role::kClient, as_byte_span("identity")};
  TlsSession server;
};

TEST(TlsTest, HandshakeVerifiesTheIdentity) {
  EXPECT_EQ(SessionPair("another identity").run_handshake(), TlsSession::HandshakeStatus::kFailed);
}

TEST(TlsTest, RecordsAreEncryptedAndAuthenticated) {
  SessionPair pair("identity");
  ASSERT_EQ(pair.run_handshake(), TlsSession::HandshakeStatus::kComplete);
  std::vector<uint8_t> record;
  ASSERT_TRUE(pair.client.encrypt_bytes(as_byte_span("plaintext"), record));
  EXPECT_EQ(as_string_view(record).find("plaintext"), std::string_view::npos);
  record[8] ^= 1;
  EXPECT_EQ(pair.decrypt_record(record), std::nullopt);
}

TEST(TlsTest, StreamContinuesAcrossAKeyUpdate) {
  SessionPair pair("identity");
  ASSERT_EQ(pair.run_handshake(), TlsSession::HandshakeStatus::kComplete);
  constexpr size_t kOneByteRecordSize = 23;
  int key_update_count = 0;
  for (uint64_t index = 0; index < kRecordsPerKey + 10; ++index) {
    std::vector<uint8_t> record;
    ASSERT_TRUE(pair.client.encrypt_bytes(as_byte_span("x"), record));
    ASSERT_EQ(pair.decrypt_record(record), 1);
    if (record.size() > kOneByteRecordSize) ++key_update_count;
  }
  EXPECT_EQ(key_update_count, 1);
}

}  // namespace
}  // namespace banyan::net
