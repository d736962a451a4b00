#pragma once

#include <new>
#include <string>
#include <system_error>

namespace banyan::os {

// The text for a user. The standard library's texts for a shortage name neither it nor a limit.
inline std::string describe_exception(const std::exception& error) {
  if (dynamic_cast<const std::bad_alloc*>(&error) != nullptr) {
    return "out of memory (check ulimit -v and ulimit -d)";
  }
  const auto* system_error = dynamic_cast<const std::system_error*>(&error);
  if (system_error != nullptr &&
      system_error->code() == std::errc::resource_unavailable_try_again) {
    return std::string(error.what()) + " (no further thread or process; check ulimit -u and -v)";
  }
  return error.what();
}

}  // namespace banyan::os
