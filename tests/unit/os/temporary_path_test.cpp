#include "os/io/temporary_path.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "os/io/random.hpp"

namespace banyan::os {
namespace {

TEST(TemporaryPathTest, RemovesADirectoryToWhichAThreadAddsFiles) {
  constexpr int kEntryCount = 2000;
  const std::string path = fmt::format("{}banyan-{}", testing::TempDir(), generate_random_id());
  const TemporaryPath owner(path);
  std::filesystem::create_directory(path);
  std::atomic<int> entry_count = 0;
  std::jthread writer([&] {
    std::error_code error;
    while (entry_count < kEntryCount && !error) {
      std::filesystem::create_symlink("target", fmt::format("{}/{}", path, ++entry_count), error);
    }
    entry_count = kEntryCount;
  });
  while (entry_count < kEntryCount / 2) std::this_thread::yield();
  owner.remove_files();
  writer.join();
  EXPECT_FALSE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace banyan::os
