#include "os/memory/executable_pages.hpp"

#include <fcntl.h>

#include <system_error>

#include "os/io/io.hpp"
#include "os/memory/aligned_mapping.hpp"

// Defined by the linker.
extern const char kImageBegin __asm__("__executable_start");
extern const char kImageEnd __asm__("_edata");

namespace banyan::os {
namespace {

// The kernel generates the file as it is read, and the executable's mappings are its first entries.
bool has_only_small_code_pages() {
  const FileDescriptor file(::open("/proc/self/smaps", O_RDONLY | O_CLOEXEC));
  std::string text(2048, '\0');
  if (::read(file.get(), text.data(), text.size()) <= 0) return false;
  const size_t value_index =
      text.find_first_of("0123456789", text.find("FilePmdMapped:", text.find(" r-xp ")));
  return value_index != std::string::npos && text[value_index] == '0';
}

// A second mapping also covers the huge pages that span two segments.
void collapse_executable() {
  const size_t image_size =
      reinterpret_cast<uintptr_t>(&kImageEnd) - reinterpret_cast<uintptr_t>(&kImageBegin);
  const size_t size = image_size + -image_size % kHugePageSize;
  const FileDescriptor file(::open("/proc/self/exe", O_RDONLY | O_CLOEXEC));
  const AlignedMapping mapping = map_file_aligned(file.get(), size, PROT_READ | PROT_EXEC);
  if (mapping.data == nullptr) return;
  ::madvise(mapping.data, size, kCollapseAdvice);
  ::munmap(mapping.reservation, mapping.reservation_size);
}

}  // namespace

std::jthread start_collapsing_executable() {
  try {
    return has_only_small_code_pages() ? std::jthread(collapse_executable) : std::jthread();
  } catch (const std::system_error&) {
    return {};  // RLIMIT_NPROC
  }
}

}  // namespace banyan::os
