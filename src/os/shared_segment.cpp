#include "os/shared_segment.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstring>

#include "core/store/tuning.hpp"
#include "os/aligned_mapping.hpp"
#include "os/memory_limit.hpp"
#include "os/system_error.hpp"

namespace banyan::os {
namespace {

constexpr size_t kMaxDefaultLimitBytes = size_t{16} << 30;
constexpr size_t kMaxLimitBytes = size_t{1} << 40;
constexpr size_t kMinPopulatedPageCount = 4;
constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE of Linux 6.1, which glibc 2.36 lacks
const size_t kHugePagesPerCollapse = get_tuning("BANYAN_TUNE_HUGE", 1);

size_t get_page_size() { return static_cast<size_t>(::sysconf(_SC_PAGESIZE)); }

size_t get_resource_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit.rlim_cur;
}

}  // namespace

SharedSegment::SharedSegment(size_t size)
    : descriptor_(check_result(::memfd_create("banyan-store", MFD_CLOEXEC | MFD_ALLOW_SEALING),
                               "memfd_create")),
      size_(size) {
  check_result(::ftruncate(descriptor_.get(), static_cast<off_t>(size)), "ftruncate");
  const AlignedMapping mapping = map_file_aligned(descriptor_.get(), size, PROT_READ | PROT_WRITE);
  if (mapping.data == nullptr) throw std::system_error(errno, std::generic_category(), "mmap");
  mapping_.reset(mapping.data,
                 [mapping](uint8_t*) { ::munmap(mapping.reservation, mapping.reservation_size); });
  // A core dump would allocate every page of the sparse file.
  check_result(::madvise(mapping.data, size, MADV_DONTDUMP), "madvise");
  // Spares munmap an update of the LRU lists for each page.
  if (get_tuning("BANYAN_TUNE_RANDOM", 1) != 0) ::madvise(mapping.data, size, MADV_RANDOM);
  // F_SEAL_FUTURE_WRITE exempts the mappings that already exist.
  check_result(::fcntl(descriptor_.get(), F_ADD_SEALS,
                       F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE | F_SEAL_SEAL),
               "F_ADD_SEALS");
}

// MADV_COLLAPSE needs no system setting, but one existing page in each huge page.
bool SharedSegment::allocate_huge_pages(size_t offset, size_t size) {
  const size_t first_index = offset / kHugePageSize;
  const size_t end_index = (offset + size + kHugePageSize - 1) / kHugePageSize;
  if (end_index > is_huge_page_.size() || has_collapse_failed_ || kHugePagesPerCollapse == 0)
    return false;
  for (size_t index = first_index; index < end_index; ++index) {
    size_t count = 0;
    for (; count < kHugePagesPerCollapse && index + count < is_huge_page_.size() &&
           !is_huge_page_[index + count];
         ++count) {
      is_huge_page_[index + count] = true;
      ::madvise(mapping_.get() + (index + count) * kHugePageSize, 1, MADV_POPULATE_WRITE);
    }
    if (count > 0 && ::madvise(mapping_.get() + index * kHugePageSize, count * kHugePageSize,
                               kCollapseAdvice) != 0) {
      has_collapse_failed_ = errno != EAGAIN;
      return false;
    }
  }
  return true;
}

void SharedSegment::expect_writes(size_t end_offset) {
  is_huge_page_.resize(std::max(is_huge_page_.size(), std::min(end_offset, size_) / kHugePageSize));
}

void SharedSegment::write_bytes(size_t offset, ByteSpan bytes) {
  uint8_t* destination = mapping_.get() + offset;
  // Two system calls replace a fault per page; if they fail, the copy takes the faults. The seals
  // rule out pwrite.
  if (const size_t page_size = get_page_size();
      bytes.size() >= kMinPopulatedPageCount * page_size &&
      !allocate_huge_pages(offset, bytes.size())) {
    const size_t page_offset = offset % page_size;
    ::fallocate(descriptor_.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(bytes.size()));
    ::madvise(destination - page_offset, page_offset + bytes.size(), MADV_POPULATE_WRITE);
  }
  // GCC 12 compiles std::ranges::copy to a byte loop here.
  if (!bytes.empty()) std::memcpy(destination, bytes.data(), bytes.size());
}

SegmentFactory make_segment_factory(const NodeTable& table, NodeIndex self) {
  const size_t memory_bytes = get_memory_limit_bytes();
  const size_t default_limit_bytes =
      std::min(kMaxDefaultLimitBytes, memory_bytes / 3 * 2 / table.count_machine_nodes(self));
  return [=](size_t fixed_bytes, size_t limit_bytes) -> std::shared_ptr<Segment> {
    limit_bytes = limit_bytes == 0 ? default_limit_bytes : std::min(limit_bytes, kMaxLimitBytes);
    const size_t size = std::min({fixed_bytes + limit_bytes, get_resource_limit(RLIMIT_AS) / 4,
                                  get_resource_limit(RLIMIT_FSIZE)});
    if (size < fixed_bytes) return nullptr;
    try {
      return std::make_shared<SharedSegment>(size);
    } catch (const std::system_error&) {
      return nullptr;
    }
  };
}

}  // namespace banyan::os
