// A read lock on one byte of a file, which shows every host that shares the file system that its
// holder is alive. lock_id selects the byte. Both functions block on the file system.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {

// The lock lasts as long as the descriptor, which is empty if the file cannot be locked.
FileDescriptor acquire_liveness_lock(const std::string& path, uint64_t lock_id);

// Returns false only if the lock is still held after `timeout`.
bool wait_for_liveness_lock_release(const std::string& path, uint64_t lock_id,
                                    std::chrono::milliseconds timeout);

}  // namespace banyan::os
