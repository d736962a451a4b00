#include "daemon/node/shared_segment.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "os/io/io.hpp"

namespace banyan::os {
namespace {

constexpr size_t kSize = size_t{64} << 20;

void expect_sparse_and_shared(SharedSegment& segment) {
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

void expect_unmodifiable(int descriptor) {
  const std::string path = "/proc/self/fd/" + std::to_string(descriptor);
  ::fchmod(descriptor, S_IRWXU);
  const FileDescriptor reopened(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  EXPECT_EQ(::pwrite(reopened.get(), "x", 1, 0), -1);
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

// Returns the exit status of a child that runs `function` without privileges.
int run_unprivileged(const std::function<int()>& function) {
  const pid_t pid = ::fork();
  if (pid == 0) {
    constexpr uid_t kNobody = 65534;
    if (::geteuid() == 0 && (::setgid(kNobody) != 0 || ::setuid(kNobody) != 0)) ::_exit(1);
    ::prctl(PR_SET_DUMPABLE, 1);
    ::_exit(function());
  }
  int status = -1;
  ::waitpid(pid, &status, 0);
  return status;
}

bool can_mount_in_user_namespace() {
  return run_unprivileged([] {
           return ::execlp("unshare", "unshare", "--map-root-user", "--mount", "mount",
                           "--types=tmpfs", "--options=huge=always", "tmpfs", "/tmp", nullptr);
         }) == 0;
}

TEST(SharedSegmentTest, MemfdIsSparseSharedAndUnmodifiable) {
  SharedSegment segment(kSize);
  expect_sparse_and_shared(segment);
  expect_unmodifiable(segment.get_descriptor());
}

TEST(SharedSegmentTest, MountedFilesAreSparseSharedAndUnmodifiableWithAndWithoutPrivileges) {
  if (!can_mount_in_user_namespace()) GTEST_SKIP() << "requires user namespaces";
  const auto check_files = [] {
    const std::string expected_mounts = read_proc_file("/proc/self/mountinfo");
    HugePageMount mount;
    for (int index = 0; index < 2; ++index) {
      auto file = mount.create_file();
      EXPECT_TRUE(file);
      SharedSegment segment(kSize, std::move(file));
      expect_sparse_and_shared(segment);
      expect_unmodifiable(segment.get_descriptor());
    }
    EXPECT_EQ(read_proc_file("/proc/self/mountinfo"), expected_mounts);
    return HasFailure() ? 1 : 0;
  };
  check_files();
  EXPECT_EQ(run_unprivileged(check_files), 0);
}

TEST(SharedSegmentTest, LargerMappingIsWritableAndSharesTheEarlierBytes) {
  HugePageMount mount;
  for (const bool uses_mount : {false, true}) {
    SharedSegment segment(kSize, uses_mount ? mount.create_file() : std::nullopt, kSize / 16);
    const std::span<uint8_t> first_memory = segment.get_memory();
    EXPECT_EQ(first_memory.size(), kSize / 16);
    EXPECT_FALSE(segment.map_prefix(kSize + 1));
    ASSERT_TRUE(segment.map_prefix(kSize));
    segment.write_bytes(0, as_byte_span("first"));
    EXPECT_EQ(as_string_view(first_memory.first(5)), "first");
    expect_sparse_and_shared(segment);
  }
}

TEST(SharedSegmentTest, UnexpectedWritesAllocateNoHugePage) {
  HugePageMount mount;
  for (const size_t size : {size_t{100}, size_t{100'000}}) {
    SharedSegment segment(kSize, mount.create_file());
    segment.write_bytes(kSegmentExtentSize, as_byte_span(std::string(size, 'x')));
    struct stat status {};
    ASSERT_EQ(::fstat(segment.get_descriptor(), &status), 0);
    EXPECT_LE(status.st_blocks * 512, 2 * size + ::sysconf(_SC_PAGESIZE));
  }
}

TEST(SharedSegmentTest, ExtentAllocationPreservesEarlierWrites) {
  HugePageMount mount;
  for (const bool uses_mount : {false, true}) {
    SharedSegment segment(kSize, uses_mount ? mount.create_file() : std::nullopt);
    segment.write_bytes(kSegmentExtentSize, as_byte_span("first"));
    segment.expect_writes(kSegmentExtentSize, kSize);
    const std::string text(3 * kSegmentExtentSize, 'x');
    segment.write_bytes(kSegmentExtentSize + 5, as_byte_span(text));
    EXPECT_TRUE(as_string_view(segment.get_memory().subspan(kSegmentExtentSize))
                    .starts_with("first" + text + '\0'));
  }
}

TEST(SharedSegmentTest, PreallocationCoversWholeExpectedExtentsAndPreservesWrites) {
  HugePageMount mount;
  for (const bool uses_mount : {false, true}) {
    SharedSegment segment(kSize, uses_mount ? mount.create_file() : std::nullopt);
    EXPECT_FALSE(segment.preallocate_extent(kSize));
    segment.expect_writes(kSegmentExtentSize, 9 * kSegmentExtentSize);
    segment.write_bytes(2 * kSegmentExtentSize, as_byte_span("first"));
    EXPECT_FALSE(segment.preallocate_extent(2 * kSegmentExtentSize - 1));
    while (segment.preallocate_extent(kSize)) {
    }
    struct stat status {};
    ASSERT_EQ(::fstat(segment.get_descriptor(), &status), 0);
    EXPECT_EQ(status.st_blocks * 512, 8 * kSegmentExtentSize);
    EXPECT_EQ(as_string_view(segment.get_memory().subspan(2 * kSegmentExtentSize, 5)), "first");
  }
}

TEST(SharedSegmentTest, NodesOfOneMachineShareTheDefaultLimit) {
  constexpr uint32_t kNodeCount = 1000;
  const auto segment = make_segment_factory(get_node_store_limit_bytes(kNodeCount))(8, 0, 1);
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
  const auto segment = make_segment_factory(SIZE_MAX)(8, size_t{8} << 30, 1);
  ASSERT_EQ(::setrlimit(RLIMIT_AS, &original_limit), 0);
  ASSERT_NE(segment, nullptr);
  EXPECT_EQ(segment->get_capacity(), limit.rlim_cur / 4);
  EXPECT_EQ(segment->get_memory().size(), 8U);
}

}  // namespace
}  // namespace banyan::os
