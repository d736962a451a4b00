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

// The limit on the sum of the stores of node `self`: an equal part, among the nodes on its machine,
// of two thirds of get_memory_limit_bytes().
size_t get_node_store_limit_bytes(const NodeTable& table, NodeIndex self);

// Creates SharedSegments. The default limit is node_limit_bytes, and at most 16 GiB. Every segment
// is also limited to a quarter of RLIMIT_AS and to RLIMIT_FSIZE.
SegmentFactory make_segment_factory(size_t node_limit_bytes);

}  // namespace banyan::os
