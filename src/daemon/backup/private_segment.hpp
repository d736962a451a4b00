#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "core/store/segment.hpp"
#include "os/memory/shared_memory.hpp"

namespace banyan {

// A Segment in anonymous memory, for a store that no other process reads. The first touch of memory
// can cost several times as much as receiving its content, so threads allocate the range of
// expect_writes ahead of the writer.
class PrivateSegment final : public Segment {
 public:
  // Reserves `size` bytes of address space, and maps the first fixed_bytes. Throws
  // std::system_error.
  PrivateSegment(size_t size, size_t fixed_bytes);
  ~PrivateSegment() override;

  size_t get_capacity() const override { return size_; }
  std::span<uint8_t> get_memory() const override { return {data_, mapped_size_}; }
  bool map_prefix(size_t size) override;
  void write_bytes(size_t offset, ByteSpan bytes) override;
  void expect_writes(size_t begin_offset, size_t end_offset) override;
  int get_descriptor() const override { return -1; }

 private:
  struct Worker {
    std::thread thread;
    bool is_running = false;  // guarded by mutex_
  };

  void allocate_extents(Worker& worker);

  os::SharedMapping reservation_;
  uint8_t* data_ = nullptr;
  size_t size_;
  size_t mapped_size_ = 0;
  std::mutex mutex_;
  // The extents that no worker has taken yet. Guarded by mutex_.
  size_t next_extent_index_ = 0;
  size_t end_extent_index_ = 0;
  std::vector<Worker> workers_;
};

// A SegmentFactory. limit_bytes is not 0, and the size is at most a quarter of RLIMIT_AS.
std::shared_ptr<Segment> create_private_segment(size_t fixed_bytes, size_t limit_bytes,
                                                uint32_t rank_count);

}  // namespace banyan
