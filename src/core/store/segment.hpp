#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "wire/bytes.hpp"

namespace banyan {

// The unit in which a segment allocates the range of expect_writes: one huge page.
inline constexpr size_t kSegmentExtentSize = size_t{2} << 20;

// What a store may hold beside its limit: data that no fence's verdict depends on (job_store.hpp).
// The second bound also applies to the sum of a node's stores.
constexpr size_t get_max_headroom_bytes(size_t limit_bytes, size_t node_limit_bytes = SIZE_MAX) {
  return std::min(limit_bytes / 4, node_limit_bytes / 10);
}

// What a store may hold beside its limit for tombstones (rank_abi/tombstones.hpp), so that the
// fence after a refused one succeeds in a full store.
constexpr size_t get_max_tombstone_bytes(size_t limit_bytes, size_t node_limit_bytes = SIZE_MAX) {
  return std::max(std::min(size_t{1} << 20, node_limit_bytes / 64), limit_bytes / 64);
}

inline bool is_address_in_range(const void* address, const void* begin, size_t size) {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(begin) < size;
}

// The memory of one job's store on one node. It is zero-filled, and takes physical memory only
// where it has been written.
class Segment {
 public:
  virtual ~Segment() = default;
  virtual size_t get_capacity() const { return get_memory().size(); }
  // The capacity is the sum of the fixed bytes, the limit, the tombstones' space, the headroom and
  // the overflow.
  size_t get_tombstone_bytes() const { return tombstone_bytes_; }
  void set_tombstone_bytes(size_t byte_count) { tombstone_bytes_ = byte_count; }
  size_t get_headroom_bytes() const { return headroom_bytes_; }
  void set_headroom_bytes(size_t byte_count) { headroom_bytes_ = byte_count; }
  // Space in the memory of the machine's other nodes, which is not reserved for this one.
  size_t get_overflow_bytes() const { return overflow_bytes_; }
  void set_overflow_bytes(size_t byte_count) { overflow_bytes_ = byte_count; }
  // Whether the machine's stores together leave room for byte_count further bytes of the overflow.
  virtual bool can_use_overflow(size_t /*byte_count*/) const { return true; }
  // Half of the limit on the machine's stores, which gets leave to puts and fences.
  virtual size_t get_machine_reserve_bytes() const { return 0; }
  // The mapped prefix of the segment. Earlier results stay valid, and show the same bytes.
  virtual std::span<uint8_t> get_memory() const = 0;
  // Whether `address` is in any result of get_memory().
  virtual bool contains_address(const uint8_t* address) const {
    return is_address_in_range(address, get_memory().data(), get_memory().size());
  }
  // Extends get_memory() to at least `size` bytes. Returns false if it cannot.
  virtual bool map_prefix(size_t size) { return size <= get_memory().size(); }
  // Equivalent to a copy into get_memory(), but faster on pages that were never written.
  virtual void write_bytes(size_t offset, ByteSpan bytes) = 0;
  // A hint, before the first write, that reader_count processes will map the segment.
  virtual void expect_readers(uint32_t /*reader_count*/) {}
  // A hint that the segment will be filled from begin_offset up to about end_offset.
  virtual void expect_writes(size_t /*begin_offset*/, size_t /*end_offset*/) {}
  // Allocates one more extent of the range of expect_writes, below end_offset. Returns false if
  // there is none.
  virtual bool preallocate_extent(size_t /*end_offset*/) { return false; }
  // The file descriptor that ranks map with PROT_READ and MAP_SHARED, or -1 in a simulation.
  virtual int get_descriptor() const = 0;

 private:
  size_t tombstone_bytes_ = 0;
  size_t headroom_bytes_ = 0;
  size_t overflow_bytes_ = 0;
};

// Creates a segment of at most fixed_bytes + limit_bytes with the space beside the limit, and at
// least fixed_bytes, which are mapped. A limit_bytes of 0 selects the default limit. rank_count is
// the job's. Returns nullptr on failure.
using SegmentFactory = std::function<std::shared_ptr<Segment>(
    size_t fixed_bytes, size_t limit_bytes, uint32_t rank_count)>;

}  // namespace banyan
