#include "daemon/node/shared_segment.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <bit>

#include "os/io/system_error.hpp"
#include "os/memory/aligned_mapping.hpp"
#include "os/memory/memory_limit.hpp"
#include "os/scheduling/scheduling.hpp"

namespace banyan {
namespace {

static_assert(kSegmentExtentSize == os::kHugePageSize);

constexpr size_t kMaxDefaultLimitBytes = size_t{16} << 30;
constexpr size_t kMaxLimitBytes = size_t{1} << 40;
constexpr size_t kMinPopulatedBytes = size_t{16} << 10;
// The table of a smaller job rarely fills a huge page, so its start is not delayed by a mount.
constexpr uint32_t kMinMountRankCount = 1000;
// Each collapse takes a system-wide lock, which costs a small table more than it saves.
constexpr size_t kMinCollapsedExtentCount = 5;
constexpr size_t kMaxCollapseCount = 16;
// So few readers save less by a huge page than one slow allocation of it costs.
constexpr uint32_t kMaxSmallFolioReaderCount = 4;

std::chrono::nanoseconds get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

size_t get_page_size() { return static_cast<size_t>(::sysconf(_SC_PAGESIZE)); }

size_t get_machine_store_limit_bytes() { return os::get_memory_limit_bytes() / 3 * 2; }

size_t get_resource_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit.rlim_cur;
}

}  // namespace

SharedSegment::SharedSegment(size_t size, std::optional<os::HugePageMount::File> file,
                             size_t mapped_size)
    : size_(size) {
  if (file) {
    descriptor_ = std::move(file->writable);
    read_only_descriptor_ = std::move(file->read_only);
  } else {
    descriptor_.reset(os::check_result(
        ::memfd_create("banyan-store", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  }
  os::check_result(::ftruncate(descriptor_.get(), static_cast<off_t>(size)), "ftruncate");
  const os::AlignedMapping mapping =
      os::map_file_aligned(descriptor_.get(), std::min(mapped_size, size), PROT_READ | PROT_WRITE);
  if (mapping.data == nullptr) throw std::system_error(errno, std::generic_category(), "mmap");
  add_mapping(mapping, std::min(mapped_size, size));
  // A core dump would allocate every page of the sparse file.
  os::check_result(::madvise(memory_.data(), memory_.size(), MADV_DONTDUMP), "madvise");
  // Spares munmap an update of the LRU lists for each page.
  ::madvise(memory_.data(), memory_.size(), MADV_RANDOM);
  if (read_only_descriptor_) {
    // A fault allocates a single page, except in the extents of populate_huge_page.
    ::madvise(memory_.data(), memory_.size(), MADV_NOHUGEPAGE);
    return;
  }
  // F_SEAL_FUTURE_WRITE exempts the mappings that already exist.
  os::check_result(::fcntl(descriptor_.get(), F_ADD_SEALS,
                           F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE | F_SEAL_SEAL),
                   "F_ADD_SEALS");
}

void SharedSegment::add_mapping(const os::AlignedMapping& mapping, size_t size) {
  mappings_.emplace_back(mapping.reservation, os::UnmapMemory{mapping.reservation_size});
  memory_ = {mapping.data, size};
}

bool SharedSegment::contains_address(const uint8_t* address) const {
  return std::ranges::any_of(mappings_, [&](const os::SharedMapping& mapping) {
    return is_address_in_range(address, mapping.get(), mapping.get_deleter().size);
  });
}

// The seals forbid a new writable mmap, but mremap with an old size of 0 duplicates a mapping with
// its permissions and advice.
bool SharedSegment::map_prefix(size_t size) {
  if (size <= memory_.size() || size > size_) return size <= size_;
  size = std::min(std::bit_ceil(size), size_);
  const os::AlignedMapping mapping = os::map_aligned(size, [&](void* address) {
    return ::mremap(memory_.data(), 0, size, MREMAP_MAYMOVE | MREMAP_FIXED, address);
  });
  if (mapping.data != nullptr) add_mapping(mapping, size);
  return mapping.data != nullptr;
}

// All stores are shared memory, and the machine's other shared memory counts as stores.
bool SharedSegment::can_use_overflow(size_t byte_count) const {
  struct sysinfo info {};
  return ::sysinfo(&info) == 0 &&
         info.sharedram * info.mem_unit + byte_count <= get_machine_store_limit_bytes();
}

size_t SharedSegment::get_machine_reserve_bytes() const {
  return get_machine_store_limit_bytes() / 2;
}

void SharedSegment::expect_readers(uint32_t reader_count) {
  if (read_only_descriptor_ && reader_count <= kMaxSmallFolioReaderCount) {
    page_size_policy_.start_with_small_pages();
  }
}

// A huge page that is half used still costs less than the small pages.
void SharedSegment::expect_writes(size_t begin_offset, size_t end_offset) {
  if (end_offset - begin_offset < os::kHugePageSize / 2) return;
  map_prefix(std::min(end_offset + os::kHugePageSize / 2, size_));
  const size_t extent_count =
      std::min(end_offset + os::kHugePageSize / 2, memory_.size()) / os::kHugePageSize;
  if (begin_offset > is_extent_allocated_.size() * os::kHugePageSize) {
    first_extent_index_ = (begin_offset + os::kHugePageSize - 1) / os::kHugePageSize;
  }
  if (extent_count > is_extent_allocated_.size()) is_extent_allocated_.resize(extent_count);
}

void SharedSegment::write_bytes(size_t offset, ByteSpan bytes) {
  if (bytes.empty()) return;
  const size_t end_offset = offset + bytes.size();
  const size_t extents_end_offset = is_extent_allocated_.size() * os::kHugePageSize;
  for (size_t index = std::max(offset / os::kHugePageSize, first_extent_index_);
       index * os::kHugePageSize < std::min(end_offset, extents_end_offset); ++index) {
    if (!is_extent_allocated_[index]) allocate_extent(index);
  }
  const bool is_allocated =
      offset >= first_extent_index_ * os::kHugePageSize && end_offset <= extents_end_offset;
  if (!is_allocated && bytes.size() >= kMinPopulatedBytes) {
    allocate_pages(offset, bytes.size());
  }
  // GCC 12 compiles std::ranges::copy to a byte loop here.
  std::memcpy(memory_.data() + offset, bytes.data(), bytes.size());
}

// Two system calls replace a fault per page; if they fail, the copy takes the faults. The seals
// rule out pwrite.
//
// On a HugePageMount, since Linux 6.14, fallocate takes the largest aligned folios that overlap no
// existing page. After one page it therefore fills an extent with folios of 4 KiB to 1 MiB, which
// still fit the fragments of free memory but need far less bookkeeping than single pages.
void SharedSegment::allocate_pages(size_t offset, size_t size) {
  for (size_t position = offset; read_only_descriptor_ && position < offset + size;
       position += os::kHugePageSize - position % os::kHugePageSize) {
    ::madvise(memory_.data() + position - position % get_page_size(), 1, MADV_POPULATE_WRITE);
  }
  const size_t page_offset = offset % get_page_size();
  ::fallocate(descriptor_.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(size));
  ::madvise(memory_.data() + offset - page_offset, page_offset + size, MADV_POPULATE_WRITE);
}

bool SharedSegment::preallocate_extent(size_t end_offset) {
  const size_t end_index = std::min(end_offset / os::kHugePageSize, is_extent_allocated_.size());
  for (size_t index = first_extent_index_; index < end_index; ++index) {
    if (is_extent_allocated_[index]) continue;
    allocate_extent(index);
    return true;
  }
  return false;
}

void SharedSegment::allocate_extent(size_t index) {
  is_extent_allocated_[index] =
      page_size_policy_.prefers_huge_pages() && allocate_huge_pages(index);
  if (is_extent_allocated_[index]) return;
  const auto start_time = get_thread_cpu_time();
  allocate_pages(index * os::kHugePageSize, os::kHugePageSize);
  page_size_policy_.record_small_pages(get_thread_cpu_time() - start_time);
  is_extent_allocated_[index] = true;
}

bool SharedSegment::allocate_huge_pages(size_t first_index) {
  const auto start_time = get_thread_cpu_time();
  const size_t count = populate_huge_page(first_index) ? 1 : collapse_extents(first_index);
  page_size_policy_.record_huge_page((get_thread_cpu_time() - start_time) /
                                     std::max<size_t>(count, 1));
  for (size_t index = first_index; index < first_index + count; ++index) {
    is_extent_allocated_[index] = true;
  }
  return count > 0;
}

// Returns false for a memfd.
bool SharedSegment::populate_huge_page(size_t index) {
  uint8_t* address = memory_.data() + index * os::kHugePageSize;
  return read_only_descriptor_ && ::madvise(address, os::kHugePageSize, MADV_HUGEPAGE) == 0 &&
         ::madvise(address, os::kHugePageSize, MADV_POPULATE_WRITE) == 0;
}

// MADV_COLLAPSE needs one existing page per extent. Each call waits for all CPUs under a
// system-wide lock, so with many CPUs it covers several extents, once the first has proved cheap.
size_t SharedSegment::collapse_extents(size_t first_index) {
  if (is_extent_allocated_.size() < kMinCollapsedExtentCount) return 0;
  uint8_t* address = memory_.data() + first_index * os::kHugePageSize;
  // The range of expect_writes is an estimate, so a call adds at most half of the filled size.
  const size_t max_count = std::min({max_collapse_count_, is_extent_allocated_.size() - first_index,
                                     std::max<size_t>(first_index / 2, 1)});
  size_t count = 0;
  for (; count < max_count && !is_extent_allocated_[first_index + count]; ++count) {
    ::madvise(address + count * os::kHugePageSize, 1, MADV_POPULATE_WRITE);
  }
  if (::madvise(address, count * os::kHugePageSize, os::kCollapseAdvice) != 0) return 0;
  max_collapse_count_ = std::clamp<size_t>(os::get_allowed_cpu_count() / 2, 1, kMaxCollapseCount);
  return count;
}

size_t get_node_store_limit_bytes(uint32_t machine_node_count) {
  return get_machine_store_limit_bytes() / machine_node_count;
}

SegmentFactory make_segment_factory(size_t node_limit_bytes, uint32_t other_node_count) {
  const size_t default_limit_bytes = std::min(kMaxDefaultLimitBytes, node_limit_bytes);
  const auto mount = std::make_shared<os::HugePageMount>();
  return [=](size_t fixed_bytes, size_t limit_bytes,
             uint32_t rank_count) -> std::shared_ptr<Segment> {
    const size_t overflow_bytes = limit_bytes == 0
                                      ? std::min(kMaxDefaultLimitBytes - default_limit_bytes,
                                                 other_node_count * node_limit_bytes)
                                      : 0;
    limit_bytes = limit_bytes == 0 ? default_limit_bytes : std::min(limit_bytes, kMaxLimitBytes);
    const size_t headroom_bytes = get_max_headroom_bytes(limit_bytes, node_limit_bytes);
    const size_t tombstone_bytes = get_max_tombstone_bytes(limit_bytes, node_limit_bytes);
    const size_t size =
        std::min({fixed_bytes + limit_bytes + headroom_bytes + tombstone_bytes + overflow_bytes,
                  get_resource_limit(RLIMIT_AS) / 4, get_resource_limit(RLIMIT_FSIZE)});
    if (size < fixed_bytes) return nullptr;
    try {
      auto segment = std::make_shared<SharedSegment>(
          size, rank_count >= kMinMountRankCount ? mount->create_file() : std::nullopt,
          get_resource_limit(RLIMIT_AS) == RLIM_INFINITY ? size : fixed_bytes);
      // Where a resource limit leaves nothing beside the store's limit, tombstones take 1/64 of
      // that.
      const size_t variable_bytes = size - fixed_bytes;
      const size_t spare_bytes = variable_bytes - std::min(variable_bytes, limit_bytes);
      segment->set_tombstone_bytes(
          std::min(tombstone_bytes, std::max(spare_bytes, variable_bytes / 64)));
      const size_t extra_bytes =
          spare_bytes - std::min(spare_bytes, segment->get_tombstone_bytes());
      segment->set_headroom_bytes(std::min(extra_bytes, headroom_bytes));
      segment->set_overflow_bytes(extra_bytes - segment->get_headroom_bytes());
      return segment;
    } catch (const std::system_error&) {
      return nullptr;
    }
  };
}

}  // namespace banyan
