#include "os/environment.hpp"

#include <gtest/gtest.h>

#include <filesystem>

#include "os/local_path.hpp"

namespace banyan::os {
namespace {

using Paths = std::vector<std::string>;

class CachedExecutableTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(select_executable("sh", Paths{kMissingPath, "/etc/passwd", "/etc", kProgram}),
              kProgram);
    if (!is_cached_local_path(kProgram)) GTEST_SKIP() << "requires a local root file system";
  }

  const std::string kProgram = std::filesystem::canonical("/bin/sh");
  const std::string kMissingPath = "/etc/banyan-missing-program";
};

TEST_F(CachedExecutableTest, SkipsPathsThatAreNotExecutableFiles) {
  EXPECT_EQ(select_cached_executable(Paths{"/etc/passwd", "/etc", kProgram}), kProgram);
  EXPECT_EQ(select_cached_executable(Paths{kMissingPath, "/etc/passwd"}), std::nullopt);
}

TEST_F(CachedExecutableTest, StopsAtTheFirstPathThatMightBlock) {
  EXPECT_EQ(select_cached_executable(Paths{"/proc/version", kProgram}), std::nullopt);
  EXPECT_EQ(select_cached_executable(Paths{"relative", kProgram}), std::nullopt);
  EXPECT_EQ(select_cached_executable(Paths{kProgram, "/proc/version"}), kProgram);
}

TEST_F(CachedExecutableTest, RefusesAPathThatLeavesTheRootMountAndReturns) {
  const std::string path = "/proc/.." + kProgram;
  EXPECT_EQ(select_executable("sh", Paths{path}), path);
  EXPECT_EQ(select_cached_executable(Paths{path}), std::nullopt);
}

}  // namespace
}  // namespace banyan::os
