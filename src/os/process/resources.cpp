#include "os/process/resources.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <new>
#include <string>

#include "os/io/io.hpp"
#include "os/io/system_error.hpp"

namespace banyan::os {
namespace {

// Enough for kMaxRanksPerNode ranks; the table takes 8 bytes per entry.
constexpr rlim_t kPreallocatedDescriptorCount = 8192;
constexpr rlim_t kMinDaemonDescriptorCount = 64;
constexpr rlim_t kDescriptorsPerRunningRank = 8;
// Also covers the spawn threads, and ranks that are staged but not yet executed.
constexpr rlim_t kRecommendedExtraDescriptorCount = 1024;

constexpr size_t kHeapReserveBytes = size_t{1} << 20;  // never touched, so not resident

// Written only while the process has one thread.
std::optional<rlimit> original_descriptor_limit;

}  // namespace

void raise_descriptor_limit() {
  rlimit limit{};
  check_result(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  if (!original_descriptor_limit) original_descriptor_limit = limit;
  limit.rlim_cur = limit.rlim_max;
  check_result(::setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");

  // The table grows to hold the duplicate, and never shrinks.
  const auto last_descriptor = std::min(limit.rlim_cur, kPreallocatedDescriptorCount) - 1;
  const FileDescriptor duplicate(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

std::optional<std::string> check_descriptor_limit(size_t rank_count) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlim_t rank_descriptor_count = rank_count * kDescriptorsPerRunningRank;
  if (limit.rlim_cur >= kMinDaemonDescriptorCount + rank_descriptor_count) return std::nullopt;
  return fmt::format("the limit of {} open files (ulimit -Hn) is too low for {}; raise it to {}",
                     limit.rlim_cur,
                     rank_count == 0 ? "a daemon" : fmt::format("{} rank(s) per node", rank_count),
                     rank_descriptor_count + kRecommendedExtraDescriptorCount);
}

bool has_descriptors_for_load(size_t load) {
  constexpr size_t kReservedDescriptorCount = 128;  // for links and the spawn threads
  return !check_descriptor_limit(load + kReservedDescriptorCount / kDescriptorsPerRunningRank);
}

std::optional<rlimit> get_original_descriptor_limit() { return original_descriptor_limit; }

void release_free_memory() { ::malloc_trim(0); }

void configure_heap() {
  ::mallopt(M_TOP_PAD, 1 << 20);
  ::mallopt(M_MMAP_THRESHOLD, 2 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 4 << 20);
  static std::atomic<void*> reserve = std::malloc(kHeapReserveBytes);
  std::set_new_handler([] {
    std::free(reserve.exchange(nullptr));
    throw std::bad_alloc();
  });
}

namespace {

std::atomic<uint64_t> earlier_peak_bytes = 0;

uint64_t read_peak_memory_bytes() {
  // ru_maxrss is far cheaper, but includes the peak of a process that spawned this one.
  static std::atomic<bool> is_usage_own = false;
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  const uint64_t usage_bytes = static_cast<uint64_t>(usage.ru_maxrss) * 1024;
  if (is_usage_own) return usage_bytes;
  constexpr std::string_view kField = "VmHWM:";
  const std::string status = read_proc_file("/proc/self/status");
  const size_t offset = status.find(kField);
  if (offset == std::string::npos) return 0;
  const uint64_t peak_bytes = std::stoull(status.substr(offset + kField.size())) * 1024;
  is_usage_own = usage_bytes <= peak_bytes;
  return peak_bytes;
}

}  // namespace

uint64_t get_peak_memory_bytes() {
  return std::max(earlier_peak_bytes.load(), read_peak_memory_bytes());
}

void restart_peak_memory() {
  earlier_peak_bytes = get_peak_memory_bytes();
  const FileDescriptor file(::open("/proc/self/clear_refs", O_WRONLY | O_CLOEXEC));
  write_fully(file.get(), "5");
}

}  // namespace banyan::os
