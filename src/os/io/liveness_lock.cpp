#include "os/io/liveness_lock.hpp"

#include <fcntl.h>

#include <thread>

namespace banyan::os {
namespace {

constexpr int kOpenFlags = O_RDONLY | O_CLOEXEC | O_NONBLOCK;
constexpr std::chrono::milliseconds kPollInterval{10};

// Some lock servers have only 32-bit offsets.
flock make_lock_request(int16_t type, uint64_t lock_id) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(lock_id % INT32_MAX),
          .l_len = 1};
}

}  // namespace

FileDescriptor acquire_liveness_lock(const std::string& path, uint64_t lock_id) {
  FileDescriptor file(::open(path.c_str(), kOpenFlags));
  const flock request = make_lock_request(F_RDLCK, lock_id);
  if (::fcntl(file.get(), F_OFD_SETLK, &request) != 0) file.reset();
  return file;
}

bool wait_for_liveness_lock_release(const std::string& path, uint64_t lock_id,
                                    std::chrono::milliseconds timeout) {
  const FileDescriptor file(::open(path.c_str(), kOpenFlags));
  for (std::chrono::milliseconds elapsed{}; elapsed <= timeout; elapsed += kPollInterval) {
    flock request = make_lock_request(F_WRLCK, lock_id);
    if (::fcntl(file.get(), F_OFD_GETLK, &request) != 0 || request.l_type == F_UNLCK) return true;
    std::this_thread::sleep_for(kPollInterval);
  }
  return false;
}

}  // namespace banyan::os
