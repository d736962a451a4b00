#pragma once

#include <chrono>
#include <vector>

#include "core/store/segment.hpp"
#include "core/topology/node_table.hpp"
#include "os/file_descriptor.hpp"

namespace banyan::os {

// A sparse memfd, sealed so that it cannot be resized, and written only through this mapping.
class SharedSegment final : public Segment {
 public:
  // Throws std::system_error.
  explicit SharedSegment(size_t size);

  std::span<uint8_t> get_memory() const override { return {mapping_.get(), size_}; }
  void write_bytes(size_t offset, ByteSpan bytes) override;
  void expect_writes(size_t end_offset) override;
  int get_descriptor() const override { return descriptor_.get(); }

 private:
  void allocate_pages(size_t offset, size_t size);
  bool allocate_huge_pages(size_t first_index);

  FileDescriptor descriptor_;
  size_t size_;
  std::shared_ptr<uint8_t> mapping_;
  // The range of expect_writes is allocated in extents of kHugePageSize, each at its first write.
  std::vector<bool> is_extent_allocated_;
  size_t max_collapse_count_ = 1;  // extents per call of allocate_huge_pages
  std::chrono::nanoseconds huge_page_excess_time_{0};
};

// Creates SharedSegments for node `self`. The default limit is an equal part, among the nodes on
// its machine, of two thirds of get_memory_limit_bytes(), and at most 16 GiB. Every segment is also
// limited to a quarter of RLIMIT_AS and to RLIMIT_FSIZE.
SegmentFactory make_segment_factory(const NodeTable& table, NodeIndex self);

}  // namespace banyan::os
