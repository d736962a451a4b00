#pragma once

#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "os/io/file_descriptor.hpp"

namespace banyan {

// Keeps files open until the daemon needs their descriptors. Thread-safe.
class DescriptorCache {
 public:
  using Descriptors = std::vector<std::shared_ptr<const os::FileDescriptor>>;

  // After release_descriptors, this closes `descriptor` and returns an expired pointer.
  std::weak_ptr<const os::FileDescriptor> add_descriptor(os::FileDescriptor descriptor) {
    const std::scoped_lock lock(mutex_);
    if (is_released_) return {};
    return descriptors_.emplace_back(std::make_shared<os::FileDescriptor>(std::move(descriptor)));
  }

  // Destroying the result closes the files, which can block.
  Descriptors release_descriptors() {
    const std::scoped_lock lock(mutex_);
    is_released_ = true;
    return std::exchange(descriptors_, {});
  }

 private:
  std::mutex mutex_;
  Descriptors descriptors_;
  bool is_released_ = false;
};

}  // namespace banyan
