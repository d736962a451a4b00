#pragma once

#include <cerrno>
#include <system_error>

namespace banyan::os {

// Returns a system call's result. If it is negative, throws std::system_error with errno.
template <typename Result>
Result check_result(Result result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

}  // namespace banyan::os
