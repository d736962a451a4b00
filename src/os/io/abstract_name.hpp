// Locks on names in the abstract Unix socket namespace. They need no shared file, and the kernel
// releases them with their owner. Each function throws std::system_error.
#pragma once

#include <string>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {

// Returns an empty descriptor if another socket has the name.
FileDescriptor bind_abstract_name(const std::string& name);

// As bind_abstract_name, but retries for 2 s, which bounds the wait for a stopped owner.
FileDescriptor lock_abstract_name(const std::string& name);

}  // namespace banyan::os
