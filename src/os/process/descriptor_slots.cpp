#include "os/process/descriptor_slots.hpp"

#include <fcntl.h>

#include <algorithm>

#include "os/io/system_error.hpp"

namespace banyan::os {
namespace {

FileDescriptor open_null_device() {
  return FileDescriptor(check_result(::open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null"));
}

}  // namespace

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
