#include "os/process/descriptor_slots.hpp"

#include <fcntl.h>

#include <algorithm>
#include <mutex>

#include "os/io/system_error.hpp"

namespace banyan::os {
namespace {

// The kernel copies a descriptor table in units of this many entries.
constexpr int kLowDescriptorCount = 64;
// Below this limit, the ranks may need every descriptor.
constexpr rlim_t kMinDescriptorLimit = 4096;

std::mutex low_descriptors_mutex;
std::vector<int> low_descriptors;

FileDescriptor open_null_device() {
  const std::lock_guard lock(low_descriptors_mutex);
  if (low_descriptors.empty()) {
    return FileDescriptor(check_result(::open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null"));
  }
  FileDescriptor descriptor(low_descriptors.back());
  low_descriptors.pop_back();
  return descriptor;
}

}  // namespace

void reserve_low_descriptors() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur < kMinDescriptorLimit) return;
  FileDescriptor descriptor = open_null_device();
  const std::lock_guard lock(low_descriptors_mutex);
  while (descriptor && descriptor.get() < kLowDescriptorCount) {
    low_descriptors.push_back(descriptor.release());
    descriptor = FileDescriptor(::fcntl(low_descriptors.back(), F_DUPFD_CLOEXEC, 0));
  }
}

void DescriptorSlots::reserve_slots(size_t slot_count) {
  if (!null_device_) null_device_ = open_null_device();
  while (slots_.size() < slot_count) slots_.push_back(open_null_device());
}

Process DescriptorSlots::spawn_process(ProcessOptions options) {
  std::vector<DescriptorMapping>& mappings = options.descriptors;
  reserve_slots(mappings.size());
  try {
    auto slot = slots_.begin();
    for (DescriptorMapping& mapping : mappings) {
      mapping.parent_descriptor =
          check_result(::dup3(mapping.parent_descriptor, (slot++)->get(), O_CLOEXEC), "dup3");
    }
    if (std::ranges::count(mappings, STDIN_FILENO, &DescriptorMapping::child_descriptor) == 0) {
      mappings.push_back({null_device_.get(), STDIN_FILENO});  // saves a path lookup
    }
    Process process = os::spawn_process(options);
    clear_slots();
    return process;
  } catch (...) {
    clear_slots();
    throw;
  }
}

void DescriptorSlots::clear_slots() const {
  for (const FileDescriptor& slot : slots_) ::dup3(null_device_.get(), slot.get(), O_CLOEXEC);
}

}  // namespace banyan::os
