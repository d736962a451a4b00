// A reader's mapping of a store's file. Header-only and free of libstdc++, for libbanyan.
//
// The file is sparse and as large as the store's limit. A mapping of all of it would count against
// RLIMIT_AS and RLIMIT_MEMLOCK, and mlockall would allocate every page. So only a prefix is mapped,
// and a lookup that leaves it maps one of at least twice the size. No mapping is ever removed,
// because the values that lookups have returned stay valid.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "os/memory/aligned_mapping.hpp"
#include "rank_abi/store_reader.hpp"

namespace banyan {

// Constant-initialized and trivially destructible. After open_file it is thread-safe and lock-free.
class MappedStore {
 public:
  // `descriptor` must stay open. `own_rank` is as in StoreReader. Sets errno if it returns false.
  bool open_file(int descriptor, uint32_t own_rank) {
    struct stat status {};
    if (fstat(descriptor, &status) != 0) return false;
    descriptor_ = descriptor;
    file_size_ = status.st_size;
    own_rank_ = own_rank;
    return map_prefix(kMinMappingSize) &&
           map_prefix(store_layout::get_records_offset(get_reader().get_rank_count()));
  }

  StoreReader get_reader() const {
    const uintptr_t word = mapping_.load(std::memory_order_acquire);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return {reinterpret_cast<const void*>(word - word % os::kHugePageSize), own_rank_,
            get_mapped_size(word)};
  }

  // The result has a required_mapping_size only if the address space is exhausted.
  StoredValue find_value(uint32_t rank, std::string_view key) {
    StoredValue value;
    do {
      value = get_reader().find_value(rank, key);
    } while (value.required_mapping_size != 0 && map_prefix(value.required_mapping_size));
    return value;
  }

 private:
  static constexpr size_t kMinMappingSize = size_t{16} << 20;

  static size_t get_mapped_size(uintptr_t word) { return size_t{1} << (word % os::kHugePageSize); }

  [[gnu::noinline]] bool map_prefix(size_t min_size) {
    uintptr_t old_word = mapping_.load(std::memory_order_acquire);
    if (get_mapped_size(old_word) >= min_size) return true;
    const size_t size = std::bit_ceil(min_size);
    const os::AlignedMapping mapping =
        os::map_file_aligned(descriptor_, std::min(size, file_size_), PROT_READ);
    if (mapping.data == nullptr) return false;
    // A core dump would otherwise allocate every page.
    madvise(mapping.data, std::min(size, file_size_), MADV_DONTDUMP);
    const uintptr_t word = reinterpret_cast<uintptr_t>(mapping.data) + std::countr_zero(size);
    while (!mapping_.compare_exchange_weak(old_word, word)) {
      if (get_mapped_size(old_word) < size) continue;
      munmap(mapping.reservation, mapping.reservation_size);
      break;
    }
    return true;
  }

  // The address of the largest mapping, a multiple of kHugePageSize, plus log2 of its size.
  std::atomic<uintptr_t> mapping_ = 0;
  size_t file_size_ = 0;
  int descriptor_ = 0;
  uint32_t own_rank_ = 0;
};

}  // namespace banyan
