#include "os/shared_segment.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>

#include "os/system_error.hpp"

namespace banyan::os {
namespace {

constexpr size_t kMaxDefaultLimitBytes = size_t{16} << 30;
constexpr size_t kMaxLimitBytes = size_t{1} << 40;
constexpr size_t kMinPopulatedPageCount = 4;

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
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_.get(), 0);
  if (address == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  mapping_.reset(static_cast<uint8_t*>(address), [size](uint8_t* data) { ::munmap(data, size); });
  // A core dump would allocate every page of the sparse file.
  check_result(::madvise(address, size, MADV_DONTDUMP), "madvise");
  // F_SEAL_FUTURE_WRITE exempts the mappings that already exist.
  check_result(::fcntl(descriptor_.get(), F_ADD_SEALS,
                       F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE | F_SEAL_SEAL),
               "F_ADD_SEALS");
}

void SharedSegment::write_bytes(size_t offset, ByteSpan bytes) {
  uint8_t* destination = mapping_.get() + offset;
  // Two system calls replace a fault per page; if they fail, the copy takes the faults. The seals
  // rule out pwrite.
  if (const size_t page_size = get_page_size();
      bytes.size() >= kMinPopulatedPageCount * page_size) {
    const size_t page_offset = offset % page_size;
    ::fallocate(descriptor_.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(bytes.size()));
    ::madvise(destination - page_offset, page_offset + bytes.size(), MADV_POPULATE_WRITE);
  }
  std::ranges::copy(bytes, destination);
}

SegmentFactory make_segment_factory(const NodeTable& table, NodeIndex self) {
  const size_t memory_bytes = static_cast<size_t>(::sysconf(_SC_PHYS_PAGES)) * get_page_size();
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
