#include "os/io/terminal.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <termios.h>

#include <cstdlib>

namespace banyan::os {

// openpty cannot set O_CLOEXEC.
std::optional<Pipe> create_raw_terminal() {
  constexpr int kFlags = O_RDWR | O_NOCTTY | O_CLOEXEC;
  FileDescriptor master(::posix_openpt(kFlags));
  if (!master || ::unlockpt(master.get()) != 0) return std::nullopt;
  FileDescriptor slave(::ioctl(master.get(), TIOCGPTPEER, kFlags));
  termios attributes{};
  if (!slave || ::tcgetattr(slave.get(), &attributes) != 0) return std::nullopt;
  ::cfmakeraw(&attributes);
  if (::tcsetattr(slave.get(), TCSANOW, &attributes) != 0) return std::nullopt;
  return Pipe{std::move(master), std::move(slave)};
}

}  // namespace banyan::os
