#include "os/memory/memory_limit.hpp"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "os/process/cgroup.hpp"

namespace banyan::os {
namespace {

class MemoryLimitTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(::mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void write_file(const std::string& relative_path, const std::string& line) const {
    const auto path = std::filesystem::path(directory_) / relative_path;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << line << '\n';
  }

  std::string directory_ = testing::TempDir() + "cgroup-XXXXXX";
};

TEST_F(MemoryLimitTest, FindsTheLowestLimitAmongVersion2Ancestors) {
  write_file("job/memory.max", "4096");
  write_file("job/step/memory.max", "8192");
  write_file("job/step/task/memory.max", "max");
  write_file("job/small/memory.max", "1024");
  EXPECT_EQ(get_cgroup_memory_limit_bytes("0::/job/step/task\n", directory_), 4096U);
  EXPECT_EQ(get_cgroup_memory_limit_bytes("0::/job/small\n", directory_), 1024U);
  EXPECT_EQ(get_cgroup_memory_limit_bytes("0::/\n", directory_), UINT64_MAX);
}

TEST_F(MemoryLimitTest, FindsTheVersion1LimitAtAContainersMountPoint) {
  write_file("memory/memory.limit_in_bytes", "4096");
  EXPECT_EQ(get_cgroup_memory_limit_bytes("5:cpu:/\n4:memory:/docker/1f\n0::/\n", directory_),
            4096U);
}

TEST_F(MemoryLimitTest, FindsACpuQuotaInBothVersions) {
  write_file("cpu.max", "max 100000");
  write_file("job/cpu.max", "200000 100000");
  write_file("cpu/cpu.cfs_quota_us", "-1");
  write_file("cpu/job/cpu.cfs_quota_us", "50000");
  EXPECT_EQ(get_cgroup_limit(kCpuQuota, "0::/job\n", directory_.c_str()), 200000U);
  EXPECT_EQ(get_cgroup_limit(kCpuQuota, "2:cpu,cpuacct:/job\n", directory_.c_str()), 50000U);
  EXPECT_EQ(get_cgroup_limit(kCpuQuota, "3:cpuset:/job\n2:cpu:/\n0::/\n", directory_.c_str()),
            UINT64_MAX);
}

}  // namespace
}  // namespace banyan::os
