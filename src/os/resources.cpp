#include "os/resources.hpp"

#include <fcntl.h>
#include <malloc.h>

#include <algorithm>
#include <string>

#include "os/io.hpp"
#include "os/system_error.hpp"

namespace banyan::os {
namespace {

// Enough for kMaxRanksPerNode ranks; the table takes 8 bytes per entry.
constexpr rlim_t kPreallocatedDescriptorCount = 8192;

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

std::optional<rlimit> get_original_descriptor_limit() { return original_descriptor_limit; }

void configure_heap() {
  ::mallopt(M_TOP_PAD, 1 << 20);
  ::mallopt(M_MMAP_THRESHOLD, 2 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 4 << 20);
}

uint64_t get_peak_memory_bytes() {
  // ru_maxrss would include the peak of the process that spawned this one.
  constexpr std::string_view kField = "VmHWM:";
  const std::string status = read_proc_file("/proc/self/status");
  const size_t offset = status.find(kField);
  if (offset == std::string::npos) return 0;
  return std::stoull(status.substr(offset + kField.size())) * 1024;
}

}  // namespace banyan::os
