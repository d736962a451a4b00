#include "os/shared_segment.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

namespace banyan::os {
namespace {

constexpr size_t kSize = size_t{64} << 20;

NodeTable make_table(uint32_t node_count) {
  return {2, NodeEntry{}, std::vector<NodeEntry>(node_count)};
}

TEST(SharedSegmentTest, ReadOnlyMappingSeesWritesAndTheFileStaysSparse) {
  SharedSegment segment(kSize);
  void* mapping = ::mmap(nullptr, kSize, PROT_READ, MAP_SHARED, segment.get_descriptor(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const std::string text(100'001, 'x');
  const size_t offset = kSize - text.size();
  segment.write_bytes(offset, as_byte_span(text));
  EXPECT_EQ(std::string_view(static_cast<const char*>(mapping) + offset, text.size()), text);
  struct stat status {};
  ASSERT_EQ(::fstat(segment.get_descriptor(), &status), 0);
  EXPECT_LE(status.st_blocks * 512, 2 << 20);
  ::munmap(mapping, kSize);
}

TEST(SharedSegmentTest, DescriptorAllowsNoModification) {
  const SharedSegment segment(kSize);
  const int descriptor = segment.get_descriptor();
  EXPECT_EQ(::mmap(nullptr, kSize, PROT_WRITE, MAP_SHARED, descriptor, 0), MAP_FAILED);
  EXPECT_EQ(::pwrite(descriptor, "x", 1, 0), -1);
  EXPECT_EQ(::ftruncate(descriptor, 0), -1);
  EXPECT_EQ(::ftruncate(descriptor, 2 * kSize), -1);
  EXPECT_EQ(::fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kSize), -1);
  void* mapping = ::mmap(nullptr, kSize, PROT_READ, MAP_SHARED, descriptor, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_EQ(::mprotect(mapping, kSize, PROT_WRITE), -1);
  ::munmap(mapping, kSize);
}

TEST(SharedSegmentTest, NodesOfOneMachineShareTheDefaultLimit) {
  constexpr uint32_t kNodeCount = 1000;
  const auto segment =
      make_segment_factory(get_node_store_limit_bytes(make_table(kNodeCount), 0))(8, 0);
  const auto memory_bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  EXPECT_LT(segment->get_memory().size() * kNodeCount, memory_bytes / 4 * 3);
}

TEST(SharedSegmentTest, SegmentFitsTheAddressSpaceLimit) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "sanitizers cannot run under RLIMIT_AS";
#endif
  rlimit original_limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_AS, &original_limit), 0);
  const rlimit limit{size_t{1} << 30, original_limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_AS, &limit), 0);
  const auto segment = make_segment_factory(SIZE_MAX)(8, size_t{8} << 30);
  ASSERT_EQ(::setrlimit(RLIMIT_AS, &original_limit), 0);
  ASSERT_NE(segment, nullptr);
  EXPECT_EQ(segment->get_memory().size(), limit.rlim_cur / 4);
}

}  // namespace
}  // namespace banyan::os
