#include "client/inherited_descriptors.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "client/parse_integer.hpp"
#include "rank_abi/rank_protocol.hpp"

namespace banyan::client {
namespace {

os::FileDescriptor adopt_descriptor(int descriptor) {
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  return os::FileDescriptor(descriptor);
}

os::FileDescriptor adopt_optional_descriptor(const char* variable_name) {
  const auto descriptor = parse_variable<int>(variable_name);
  return descriptor ? adopt_descriptor(*descriptor) : os::FileDescriptor();
}

}  // namespace

std::optional<InheritedDescriptors> claim_inherited_descriptors() {
  const auto session_socket = parse_variable<int>(kSessionSocketVariable);
  const auto event_socket = parse_variable<int>(kEventSocketVariable);
  const auto store = parse_variable<int>(kStoreDescriptorVariable);
  struct stat status {};
  if (!session_socket || !event_socket || !store || fstat(*session_socket, &status) != 0 ||
      !S_ISSOCK(status.st_mode) || status.st_ino != parse_variable<ino_t>(kSessionInodeVariable)) {
    return std::nullopt;
  }
  // All processes that inherited the socket share its status flags, so O_NONBLOCK records the
  // claim: a second program under one wrapper script cannot disturb the first one's session.
  const int flags = fcntl(*session_socket, F_GETFL);
  if ((flags & O_NONBLOCK) != 0 || fcntl(*session_socket, F_SETFL, flags | O_NONBLOCK) != 0) {
    return std::nullopt;
  }
  return InheritedDescriptors{adopt_descriptor(*session_socket), adopt_descriptor(*event_socket),
                              adopt_descriptor(*store),
                              adopt_optional_descriptor(kResultPageVariable),
                              adopt_optional_descriptor(kMailboxDescriptorVariable)};
}

}  // namespace banyan::client
