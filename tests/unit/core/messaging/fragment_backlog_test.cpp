#include "core/messaging/fragment_backlog.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "core/messaging/packet_body.hpp"

namespace banyan::messaging {
namespace {

void push_message(FragmentBacklog& backlog, Rank source, uint32_t tag, uint32_t size) {
  const std::vector<uint8_t> data(size, static_cast<uint8_t>(tag));
  backlog.push_fragment({RecordKind::EagerFragment, false, source, 0, size, 0, tag, size, 0, 1},
                        data);
}

Rank get_source(const FragmentBacklog::Chunk& chunk) {
  return BodyReader(chunk.body).read_entry().value().record.source();
}

// Removes the chunk's fragments from the front of `expected_tags`.
void check_chunk(const FragmentBacklog::Chunk& chunk, std::deque<uint32_t>& expected_tags) {
  BodyReader reader(chunk.body);
  size_t cost = 0;
  uint32_t fragment_count = 0;
  for (; const auto entry = reader.read_entry(); ++fragment_count) {
    ASSERT_FALSE(expected_tags.empty());
    ASSERT_EQ(entry->record.tag(), expected_tags.front());
    EXPECT_EQ(std::ranges::count(entry->data, static_cast<uint8_t>(expected_tags.front())),
              entry->record.message_size());
    expected_tags.pop_front();
    cost += get_fragment_cost(entry->data.size());
  }
  EXPECT_EQ(fragment_count, chunk.fragment_count);
  EXPECT_LT(chunk.body.capacity(), cost);
}

TEST(FragmentBacklog, KeepsTheOrderOfEachSourceWithinTheFragmentsCost) {
  std::mt19937 random(1);
  FragmentBacklog backlog;
  std::map<Rank, std::deque<uint32_t>> expected_tags;
  for (uint32_t tag = 0; tag < 20000; ++tag) {
    const Rank source = random() % 3;
    push_message(backlog, source, tag, random() % (random() % 50 == 0 ? 6000 : 100));
    expected_tags[source].push_back(tag);
    if (random() % 4 == 0) {
      const auto chunk = backlog.pop_oldest_fragment(source).value();
      EXPECT_EQ(chunk.fragment_count, 1);
      check_chunk(chunk, expected_tags[source]);
    } else if (random() % 25 == 0) {
      const auto chunk = backlog.pop_next_chunk();
      check_chunk(chunk, expected_tags[get_source(chunk)]);
    }
  }
  for (auto& [source, tags] : expected_tags) {
    while (const auto chunk = backlog.pop_oldest_chunk(source)) check_chunk(*chunk, tags);
    EXPECT_TRUE(tags.empty());
    EXPECT_FALSE(backlog.pop_oldest_fragment(source));
  }
  EXPECT_TRUE(backlog.empty());
}

TEST(FragmentBacklog, LongQueueDelaysAnotherSourceByOneChunk) {
  FragmentBacklog backlog;
  for (uint32_t tag = 0; tag < 1000; ++tag) push_message(backlog, 1, tag, 64);
  push_message(backlog, 2, 0, 64);
  const FragmentBacklog::Chunk first = backlog.pop_next_chunk();
  EXPECT_EQ(get_source(first), 1);
  EXPECT_GT(first.fragment_count, 30);
  EXPECT_LE(first.body.size(), 4096);
  EXPECT_EQ(get_source(backlog.pop_next_chunk()), 2);
}

}  // namespace
}  // namespace banyan::messaging
