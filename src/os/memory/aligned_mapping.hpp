// Header-only and free of libstdc++, because libbanyan uses it too.
#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>

namespace banyan::os {

inline constexpr size_t kHugePageSize = size_t{2} << 20;
inline constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE of Linux 6.1, which glibc 2.36 lacks

struct AlignedMapping {
  uint8_t* data = nullptr;
  // The arguments for munmap.
  void* reservation = nullptr;
  size_t reservation_size = 0;
};

// Calls map(address) with a reserved range of `size` bytes at a multiple of kHugePageSize, which
// lets the kernel map a huge page of a file in one fault. On failure `data` is nullptr and errno is
// set.
template <typename Map>
AlignedMapping map_aligned(size_t size, Map map) {
  const size_t reservation_size = size + kHugePageSize;
  void* reservation =
      mmap(nullptr, reservation_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reservation == MAP_FAILED) return {};
  uint8_t* data = static_cast<uint8_t*>(reservation) +
                  -reinterpret_cast<uintptr_t>(reservation) % kHugePageSize;
  if (map(data) == MAP_FAILED) {
    munmap(reservation, reservation_size);
    return {};
  }
  return {data, reservation, reservation_size};
}

inline AlignedMapping map_file_aligned(int descriptor, size_t size, int protection) {
  return map_aligned(size, [&](void* address) {
    return mmap(address, size, protection, MAP_SHARED | MAP_FIXED, descriptor, 0);
  });
}

}  // namespace banyan::os
