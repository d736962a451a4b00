// Memfds that a rank and its daemon both write. Header-only: libbanyan includes it.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <memory>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {

// A memfd that cannot shrink, so that no access raises SIGBUS. Empty on failure.
inline FileDescriptor create_sealed_file(const char* name, size_t size) {
  // ftruncate would raise SIGXFSZ.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < size) return {};
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK) != 0) {
    return {};
  }
  return file;
}

struct UnmapMemory {
  size_t size = 0;

  void operator()(void* address) const { munmap(address, size); }
};

using SharedMapping = std::unique_ptr<void, UnmapMemory>;

// Empty on failure.
inline SharedMapping map_shared_file(int descriptor, size_t size,
                                     int protection = PROT_READ | PROT_WRITE) {
  void* address = mmap(nullptr, size, protection, MAP_SHARED, descriptor, 0);
  return {address == MAP_FAILED ? nullptr : address, {size}};
}

// Empty unless the file has `size` bytes and cannot shrink, which would raise SIGBUS.
inline SharedMapping map_untrusted_file(int descriptor, size_t size) {
  const int seals = fcntl(descriptor, F_GET_SEALS);
  struct stat status {};
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || fstat(descriptor, &status) != 0 ||
      static_cast<size_t>(status.st_size) != size) {
    return {};
  }
  return map_shared_file(descriptor, size);
}

}  // namespace banyan::os
