#pragma once

#include <vector>

#include "core/store/segment.hpp"
#include "core/topology/node_table.hpp"
#include "os/io/file_descriptor.hpp"
#include "os/memory/aligned_mapping.hpp"
#include "os/memory/huge_page_mount.hpp"
#include "os/memory/page_size_policy.hpp"
#include "os/memory/shared_memory.hpp"

namespace banyan {

// A sparse file that cannot be modified through get_descriptor(): a file of a HugePageMount, or
// else a sealed memfd.
class SharedSegment final : public Segment {
 public:
  // Maps at most mapped_size bytes. Throws std::system_error.
  explicit SharedSegment(size_t size, std::optional<os::HugePageMount::File> file = std::nullopt,
                         size_t mapped_size = SIZE_MAX);

  size_t get_capacity() const override { return size_; }
  std::span<uint8_t> get_memory() const override { return memory_; }
  bool contains_address(const uint8_t* address) const override;
  bool map_prefix(size_t size) override;
  void write_bytes(size_t offset, ByteSpan bytes) override;
  bool can_use_overflow(size_t byte_count) const override;
  size_t get_machine_reserve_bytes() const override;
  void expect_readers(uint32_t reader_count) override;
  void expect_writes(size_t begin_offset, size_t end_offset) override;
  bool preallocate_extent(size_t end_offset) override;
  int get_descriptor() const override {
    return read_only_descriptor_ ? read_only_descriptor_.get() : descriptor_.get();
  }

 private:
  void add_mapping(const os::AlignedMapping& mapping, size_t size);
  void allocate_pages(size_t offset, size_t size);
  void allocate_extent(size_t index);
  bool allocate_huge_pages(size_t first_index);
  bool populate_huge_page(size_t index);
  // Returns the number of extents that it has allocated.
  size_t collapse_extents(size_t first_index);

  os::FileDescriptor descriptor_;
  os::FileDescriptor read_only_descriptor_;  // none for a memfd
  size_t size_;
  std::vector<os::SharedMapping> mappings_;
  std::span<uint8_t> memory_;  // in the last of mappings_
  // The range of expect_writes is allocated in extents of kHugePageSize, each at its first write.
  size_t first_extent_index_ = 0;
  std::vector<bool> is_extent_allocated_;
  size_t max_collapse_count_ = 1;  // extents per call of allocate_huge_pages
  os::PageSizePolicy page_size_policy_;
};

// The limit on the sum of the stores of node `self`: an equal part, among the nodes on its machine,
// of two thirds of get_memory_limit_bytes().
size_t get_node_store_limit_bytes(uint32_t machine_node_count);

// Creates SharedSegments. The default limit is node_limit_bytes, and at most 16 GiB. Every segment
// is also limited to a quarter of RLIMIT_AS and to RLIMIT_FSIZE. Under an RLIMIT_AS it is mapped
// only as it fills.
// With the default limit, the overflow is what the machine's other_node_count nodes may store.
SegmentFactory make_segment_factory(size_t node_limit_bytes, uint32_t other_node_count = 0);

}  // namespace banyan
