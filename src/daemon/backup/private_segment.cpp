#include "daemon/backup/private_segment.hpp"

#include <algorithm>
#include <cstring>
#include <system_error>

#include "os/memory/aligned_mapping.hpp"
#include "os/scheduling/scheduling.hpp"

namespace banyan {
namespace {

// The other half of the CPUs is left to the root, the network and the backup's event loop.
constexpr uint32_t kCpusPerWorker = 2;
constexpr uint32_t kMaxWorkerCount = 8;
// The writable prefix grows in steps, because it counts against a strict overcommit limit.
constexpr size_t kMappingStepBytes = size_t{32} << 20;

}  // namespace

PrivateSegment::PrivateSegment(size_t size, size_t fixed_bytes)
    : size_(size),
      workers_(std::clamp(os::get_allowed_cpu_count() / kCpusPerWorker, 1U, kMaxWorkerCount)) {
  const os::AlignedMapping mapping = os::map_aligned(size, [](void* address) { return address; });
  reservation_ = {mapping.reservation, os::UnmapMemory{mapping.reservation_size}};
  data_ = mapping.data;
  if (data_ == nullptr || !map_prefix(fixed_bytes)) {
    throw std::system_error(errno, std::generic_category(), "cannot map the backup's store");
  }
  ::madvise(data_, size, MADV_DONTDUMP);
  // The directories before the records stay empty.
  const size_t records_offset = fixed_bytes - fixed_bytes % kSegmentExtentSize;
  ::madvise(data_ + records_offset, size - records_offset, MADV_HUGEPAGE);
}

PrivateSegment::~PrivateSegment() {
  {
    const std::scoped_lock lock(mutex_);
    end_extent_index_ = 0;
  }
  for (Worker& worker : workers_) {
    if (worker.thread.joinable()) worker.thread.join();
  }
}

bool PrivateSegment::map_prefix(size_t size) {
  if (size <= mapped_size_ || size > size_) return size <= size_;
  size = std::min(size - size % kMappingStepBytes + kMappingStepBytes, size_);
  if (::mprotect(data_ + mapped_size_, size - mapped_size_, PROT_READ | PROT_WRITE) != 0) {
    return false;
  }
  mapped_size_ = size;
  return true;
}

void PrivateSegment::write_bytes(size_t offset, ByteSpan bytes) {
  if (!bytes.empty()) std::memcpy(data_ + offset, bytes.data(), bytes.size());
}

void PrivateSegment::expect_writes(size_t begin_offset, size_t end_offset) {
  map_prefix(std::min(end_offset, size_));
  const std::scoped_lock lock(mutex_);
  next_extent_index_ =
      std::max(next_extent_index_, (begin_offset + kSegmentExtentSize - 1) / kSegmentExtentSize);
  end_extent_index_ =
      std::max(end_extent_index_, std::min(end_offset, mapped_size_) / kSegmentExtentSize);
  for (size_t index = 0; index < workers_.size() && next_extent_index_ + index < end_extent_index_;
       ++index) {
    Worker& worker = workers_[index];
    if (worker.is_running) continue;
    if (worker.thread.joinable()) worker.thread.join();
    try {
      worker.thread = std::thread([this, &worker] { allocate_extents(worker); });
    } catch (const std::system_error&) {
      return;  // the writer takes the page faults
    }
    worker.is_running = true;
  }
}

// MADV_POPULATE_WRITE leaves existing pages unchanged, so it may race with the writer.
void PrivateSegment::allocate_extents(Worker& worker) {
  std::unique_lock lock(mutex_);
  while (next_extent_index_ < end_extent_index_) {
    uint8_t* address = data_ + next_extent_index_++ * kSegmentExtentSize;
    lock.unlock();
    ::madvise(address, kSegmentExtentSize, MADV_POPULATE_WRITE);
    lock.lock();
  }
  worker.is_running = false;
}

std::shared_ptr<Segment> create_private_segment(size_t fixed_bytes, size_t limit_bytes,
                                                uint32_t /*rank_count*/) {
  rlimit address_limit{};
  ::getrlimit(RLIMIT_AS, &address_limit);
  const size_t size = std::min<size_t>(fixed_bytes + limit_bytes, address_limit.rlim_cur / 4);
  if (size < fixed_bytes) return nullptr;
  try {
    return std::make_shared<PrivateSegment>(size, fixed_bytes);
  } catch (const std::system_error&) {
    return nullptr;
  }
}

}  // namespace banyan
