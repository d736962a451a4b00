#pragma once

#include <sys/mman.h>

#include <new>

#include "core/store/segment.hpp"

namespace banyan::test {

// A Segment in private memory. It needs no file descriptor, and an empty store takes one page.
class HeapSegment final : public Segment {
 public:
  explicit HeapSegment(size_t size) {
    void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (address == MAP_FAILED) throw std::bad_alloc();
    ::madvise(address, size, MADV_NOHUGEPAGE);
    memory_ = {static_cast<uint8_t*>(address), size};
  }
  HeapSegment(const HeapSegment&) = delete;
  HeapSegment& operator=(const HeapSegment&) = delete;
  ~HeapSegment() override { ::munmap(memory_.data(), memory_.size()); }

  std::span<uint8_t> get_memory() const override { return memory_; }
  void write_bytes(size_t offset, ByteSpan bytes) override {
    std::ranges::copy(bytes, memory_.data() + offset);
  }
  bool preallocate_extent(size_t end_offset) override {
    preallocation_end_offset_ = std::max(preallocation_end_offset_, end_offset);
    return false;
  }
  int get_descriptor() const override { return -1; }
  size_t get_preallocation_end_offset() const { return preallocation_end_offset_; }
  // Makes the segment one of a machine whose stores share limit_bytes.
  void set_machine(size_t limit_bytes, std::function<size_t()> count_used_bytes) {
    machine_limit_bytes_ = limit_bytes;
    count_used_bytes_ = std::move(count_used_bytes);
  }
  bool can_use_overflow(size_t byte_count) const override {
    return !count_used_bytes_ || count_used_bytes_() + byte_count <= machine_limit_bytes_;
  }
  size_t get_machine_reserve_bytes() const override { return machine_limit_bytes_ / 2; }

 private:
  std::span<uint8_t> memory_;
  size_t preallocation_end_offset_ = 0;
  size_t machine_limit_bytes_ = 0;
  std::function<size_t()> count_used_bytes_;
};

// A SegmentFactory with a default limit of 64 MiB.
inline std::shared_ptr<Segment> create_heap_segment(size_t fixed_bytes, size_t limit_bytes,
                                                    uint32_t /*rank_count*/ = 0) {
  if (limit_bytes == 0) limit_bytes = size_t{64} << 20;
  const size_t headroom_bytes = get_max_headroom_bytes(limit_bytes);
  const size_t tombstone_bytes = get_max_tombstone_bytes(limit_bytes);
  const auto segment =
      std::make_shared<HeapSegment>(fixed_bytes + limit_bytes + headroom_bytes + tombstone_bytes);
  segment->set_tombstone_bytes(tombstone_bytes);
  segment->set_headroom_bytes(headroom_bytes);
  return segment;
}

}  // namespace banyan::test
