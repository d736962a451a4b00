// Header-only and without std::string: libbanyan includes it.
#pragma once

#include <fcntl.h>

#include <span>
#include <string_view>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {

// Returns the start of a file of /proc or /sys, in `buffer`. Empty if it cannot be read.
inline std::string_view read_small_file(const char* path, std::span<char> buffer) {
  const FileDescriptor file(::open(path, O_RDONLY | O_CLOEXEC));
  const ssize_t size = file ? ::read(file.get(), buffer.data(), buffer.size()) : 0;
  return {buffer.data(), size < 0 ? 0 : static_cast<size_t>(size)};
}

}  // namespace banyan::os
