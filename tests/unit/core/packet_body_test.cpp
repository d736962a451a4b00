#include "core/messaging/packet_body.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace banyan::messaging {
namespace {

// What a sequence of records means: fragments in order, and the sums of the other records.
struct Effect {
  using Key = std::tuple<RecordKind, JobId, Rank, Rank>;

  std::vector<std::tuple<Key, uint32_t, uint32_t, bool, std::string>> fragments;
  std::map<Key, std::pair<uint64_t, uint64_t>> sums;

  void add_record(const MessageRecord& record, ByteSpan data) {
    const Key key{record.kind(), record.job_id(), record.source(), record.destination()};
    sums[key].first += record.amount();
    sums[key].second += record.message_count();
    if (!is_fragment(record)) return;
    fragments.emplace_back(key, record.tag(), record.message_size(), record.is_awaited(),
                           as_string_view(data));
  }

  bool operator==(const Effect&) const = default;
};

MessageRecord draw_record(std::mt19937& random) {
  const auto draw_index = [&](uint32_t count) -> uint32_t { return random() % count; };
  const RecordKind kind =
      draw_index(2) == 0 ? RecordKind::Delivered : static_cast<RecordKind>(draw_index(4));
  const uint32_t amount = draw_index(draw_index(8) == 0 ? 70000 : 100);
  const MessageRecord record =
      make_record(kind, draw_index(20) == 0 ? 2 : 1, draw_index(5), draw_index(5), amount, 1);
  if (!is_fragment(record)) return record;
  return {kind,
          draw_index(2) == 0,
          record.source(),
          record.destination(),
          amount,
          0,
          draw_index(UINT32_MAX),
          amount + draw_index(2),
          0,
          record.job_id()};
}

TEST(PacketBody, AdoptedFragmentIsNotCopied) {
  constexpr uint32_t kSize = 1000;
  const auto storage = std::make_shared<std::array<uint8_t, kFragmentHeadroomSize + kSize>>();
  uint8_t* data = storage->data() + kFragmentHeadroomSize;
  BodyWriter writer;
  writer.adopt_fragment(make_record(RecordKind::GrantedFragment, 1, 2, 3, kSize), {storage, data});
  Bytes body = writer.take_body();
  EXPECT_TRUE(writer.empty());

  const auto entry = BodyReader(body.get_span()).read_entry().value_or(BodyReader::Entry{});
  EXPECT_EQ(entry.record.destination(), 3);
  EXPECT_EQ(entry.data.data(), data);
  EXPECT_EQ(entry.data.size(), kSize);
  EXPECT_EQ(storage.use_count(), 2);
  body = {};
  EXPECT_EQ(storage.use_count(), 1);
}

TEST(PacketBody, ShorteningAndMergingKeepTheEffect) {
  std::mt19937 random(1);
  BodyWriter writer;
  for (int record_count = 0; record_count < 200; ++record_count) {
    Effect expected;
    for (int index = 0; index < record_count; ++index) {
      const MessageRecord record = draw_record(random);
      const std::vector<uint8_t> data(is_fragment(record) ? record.amount() : 0, index);
      writer.append_record(record, data);
      expected.add_record(record, data);
    }
    const Bytes body = writer.take_body();
    Effect actual;
    BodyReader reader(body.get_span());
    while (const auto entry = reader.read_entry()) actual.add_record(entry->record, entry->data);
    ASSERT_TRUE(actual == expected) << record_count << " records";
  }
}

}  // namespace
}  // namespace banyan::messaging
