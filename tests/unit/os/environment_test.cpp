#include "os/process/environment.hpp"

#include <gtest/gtest.h>

#include <filesystem>

#include "os/io/local_path.hpp"

namespace banyan::os {
namespace {

using Paths = std::vector<std::string>;

class CachedExecutableTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(select_executable("sh", Paths{missing_path_, "/etc/passwd", "/etc", program_}),
              program_);
    if (!is_cached_local_path(program_)) GTEST_SKIP() << "requires a local root file system";
  }

  const std::string program_ = std::filesystem::canonical("/bin/sh");
  const std::string missing_path_ = "/etc/banyan-missing-program";
};

TEST_F(CachedExecutableTest, SkipsPathsThatAreNotExecutableFiles) {
  EXPECT_EQ(select_cached_executable(Paths{"/etc/passwd", "/etc", program_}), program_);
  EXPECT_EQ(select_cached_executable(Paths{missing_path_, "/etc/passwd"}), std::nullopt);
}

TEST_F(CachedExecutableTest, StopsAtTheFirstPathThatMightBlock) {
  EXPECT_EQ(select_cached_executable(Paths{"/proc/version", program_}), std::nullopt);
  EXPECT_EQ(select_cached_executable(Paths{"relative", program_}), std::nullopt);
  EXPECT_EQ(select_cached_executable(Paths{program_, "/proc/version"}), program_);
}

TEST_F(CachedExecutableTest, RefusesAPathThatLeavesTheRootMountAndReturns) {
  const std::string path = "/proc/.." + program_;
  EXPECT_EQ(select_executable("sh", Paths{path}), path);
  EXPECT_EQ(select_cached_executable(Paths{path}), std::nullopt);
}

}  // namespace
}  // namespace banyan::os
