#include "os/memory/page_size_policy.hpp"

#include <gtest/gtest.h>

namespace banyan::os {
namespace {

using namespace std::chrono_literals;

// Allocates 100 extents, and returns how many of them are huge pages.
int count_huge_pages(PageSizePolicy& policy, std::chrono::microseconds huge_extent_time,
                     std::chrono::microseconds small_extent_time) {
  int count = 0;
  for (int index = 0; index < 100; ++index) {
    if (policy.prefers_huge_pages()) {
      policy.record_huge_page(huge_extent_time);
      ++count;
    } else {
      policy.record_small_pages(small_extent_time);
    }
  }
  return count;
}

TEST(PageSizePolicyTest, KeepsCheapHugePagesAfterOneSlowAllocation) {
  PageSizePolicy policy;
  policy.record_huge_page(5ms);
  EXPECT_EQ(count_huge_pages(policy, 900us, 400us), 100);
}

TEST(PageSizePolicyTest, UsesSmallPagesOnlyWhileTheyAreCheaper) {
  PageSizePolicy policy;
  EXPECT_EQ(count_huge_pages(policy, 9ms, 1ms), 4);
  EXPECT_GE(count_huge_pages(policy, 9ms, 9ms), 98);
  EXPECT_LE(count_huge_pages(policy, 50ms, 9ms), 5);
}

TEST(PageSizePolicyTest, StartWithSmallPagesLastsOnlyWhileTheyAreCheap) {
  PageSizePolicy policy;
  policy.start_with_small_pages();
  EXPECT_EQ(count_huge_pages(policy, 200us, 300us), 84);
  policy.start_with_small_pages();
  EXPECT_EQ(count_huge_pages(policy, 200us, 2ms), 99);
}

TEST(PageSizePolicyTest, ReturnsToHugePagesThatHaveBecomeCheap) {
  PageSizePolicy policy;
  policy.record_huge_page(9ms);
  EXPECT_EQ(count_huge_pages(policy, 900us, 1ms), 96);
}

}  // namespace
}  // namespace banyan::os
