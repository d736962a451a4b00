#pragma once

#include <vector>

#include "os/process/process.hpp"

namespace banyan::os {

// Sets the free numbers below 64 aside for DescriptorSlots, as duplicates of /dev/null. Every child
// copies and closes that part of the table, which is cheap only if it refers to few distinct files.
// Call it before the process opens other descriptors. Throws std::system_error.
void reserve_low_descriptors();

// Reserves low descriptor numbers for a series of spawns. spawn_process copies the descriptor table
// up to the highest descriptor that the child inherits, so without them a caller that keeps a few
// descriptors per child takes quadratic time.
class DescriptorSlots {
 public:
  // Adds the lowest free numbers until there are `slot_count` slots. Throws std::system_error.
  void reserve_slots(size_t slot_count);
  // os::spawn_process, with options.descriptors duplicated to the slots meanwhile. Reserves more
  // slots if necessary.
  Process spawn_process(ProcessOptions options);

 private:
  void clear_slots() const;

  FileDescriptor null_device_;  // what a slot refers to between spawns
  std::vector<FileDescriptor> slots_;
};

}  // namespace banyan::os
