#include "daemon/backup/private_segment.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>

namespace banyan {
namespace {

constexpr size_t kSize = 16 * kSegmentExtentSize;

bool is_resident(const Segment& segment, size_t offset) {
  unsigned char state = 0;
  return ::mincore(segment.get_memory().data() + offset, 1, &state) == 0 && (state & 1) != 0;
}

TEST(PrivateSegmentTest, AllocatesOnlyTheExpectedRangeAndKeepsConcurrentWrites) {
  PrivateSegment segment(2 * kSize, kSegmentExtentSize);
  segment.expect_writes(kSegmentExtentSize, kSize);
  const std::vector<uint8_t> bytes(kSize / 4, 7);
  segment.write_bytes(kSegmentExtentSize, bytes);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  for (size_t offset = kSegmentExtentSize; offset < kSize; offset += kSegmentExtentSize) {
    while (!is_resident(segment, offset)) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  EXPECT_FALSE(is_resident(segment, kSize));
  EXPECT_TRUE(
      std::ranges::equal(segment.get_memory().subspan(kSegmentExtentSize, bytes.size()), bytes));
}

TEST(PrivateSegmentTest, MapsNoMoreThanItsCapacity) {
  PrivateSegment segment(kSize + 100, 100);
  EXPECT_TRUE(segment.map_prefix(kSize + 100));
  EXPECT_EQ(segment.get_memory().size(), kSize + 100);
  EXPECT_FALSE(segment.map_prefix(kSize + 101));
}

}  // namespace
}  // namespace banyan
