#include "client/inherited_descriptors.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstdio>

#include "client/parse_integer.hpp"
#include "os/io/descriptor_passing.hpp"
#include "rank_abi/rank_protocol.hpp"

namespace banyan::client {
namespace {

os::FileDescriptor adopt_descriptor(const char* variable_name) {
  const auto descriptor = parse_variable<int>(variable_name);
  if (!descriptor) return {};
  fcntl(*descriptor, F_SETFD, FD_CLOEXEC);
  return os::FileDescriptor(*descriptor);
}

// A wrapper may have closed some descriptors, as tcsh keeps only the sockets, and have reused their
// numbers.
bool has_all_descriptors() {
  const char* inodes = std::getenv(kSessionInodeVariable);
  if (inodes == nullptr) return false;
  for (const std::string_view name : kDescriptorVariables) {
    const auto descriptor = parse_variable<int>(name.data());  // NOLINT(*-stringview-data-usage)
    if (!descriptor && (name == kResultPageVariable || name == kMailboxDescriptorVariable)) {
      continue;
    }
    struct stat status {};
    if (!descriptor || fstat(*descriptor, &status) != 0) return false;
    const bool has_type = name == kSessionSocketVariable || name == kEventSocketVariable
                              ? S_ISSOCK(status.st_mode)
                              : status.st_nlink == 0 && fcntl(*descriptor, F_GET_SEALS) >= 0;
    if (!has_type || (*inodes != 0 && status.st_ino != parse_integer<ino_t>(inodes))) return false;
    inodes += std::strcspn(inodes, ":");
    if (*inodes == ':') ++inodes;
  }
  return true;
}

// All processes that inherited the socket share its status flags, so O_NONBLOCK records the claim:
// a second program under one wrapper script cannot disturb the first one's session. A record lock
// belongs to one process, and so excludes a concurrent claim.
bool claim_socket(int socket) {
  struct flock lock {
    .l_type = F_WRLCK
  };
  if (fcntl(socket, F_SETLK, &lock) != 0 && (errno == EAGAIN || errno == EACCES)) return false;
  const int flags = fcntl(socket, F_GETFL);
  return (flags & O_NONBLOCK) == 0 && fcntl(socket, F_SETFL, flags | O_NONBLOCK) == 0;
}

// Sends `text` to the address in `token`, and returns the stream of the response.
os::FileDescriptor send_token_request(const char* token, std::span<char> text) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t name_size = std::strcspn(token, ":");
  std::array<int, 2> ends{};
  if (name_size == 0 || name_size >= sizeof(address.sun_path) ||
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return {};
  }
  os::FileDescriptor stream(ends[0]);
  const os::FileDescriptor daemon_end(ends[1]);
  const os::FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::memcpy(&address.sun_path[1], token, name_size);
  if (connect(sender.get(), reinterpret_cast<sockaddr*>(&address),
              offsetof(sockaddr_un, sun_path) + 1 + name_size) != 0 ||
      !os::send_descriptor(sender.get(), daemon_end.get(), text, 0)) {
    return {};
  }
  return stream;
}

// See kSessionTokenVariable.
std::optional<InheritedDescriptors> request_descriptors() {
  char* token = std::getenv(kSessionTokenVariable);
  if (token == nullptr) return std::nullopt;
  const os::FileDescriptor stream = send_token_request(token, {token, std::strlen(token)});
  if (!stream) return std::nullopt;
  const auto receive_next = [&] { return os::receive_descriptor(stream.get(), {}, 0); };
  InheritedDescriptors descriptors{receive_next(), receive_next(), receive_next(), receive_next(),
                                   receive_next()};
  // A saved environment can name an address that another user has taken since.
  ucred creator{};
  socklen_t size = sizeof(creator);
  if (!descriptors.result_page ||
      getsockopt(descriptors.session_socket.get(), SOL_SOCKET, SO_PEERCRED, &creator, &size) != 0 ||
      (creator.uid != getuid() && creator.uid != 0)) {
    return std::nullopt;
  }
  return descriptors;
}

}  // namespace

bool request_abort(uint8_t exit_code, std::string_view message) {
  const char* token = std::getenv(kSessionTokenVariable);
  if (token == nullptr) return false;
  std::array<char, kMaxTokenRequestSize> text{};
  const int size =
      std::snprintf(text.data(), text.size(), "%s%c%s\n%.*s", kAbortRequestPrefix, exit_code, token,
                    static_cast<int>(message.size()), message.data());
  const os::FileDescriptor stream =
      send_token_request(token, std::span(text).first(std::min<size_t>(size, text.size() - 1)));
  char byte = 0;
  return stream && TEMP_FAILURE_RETRY(recv(stream.get(), &byte, 1, 0)) == 1;
}

std::optional<InheritedDescriptors> claim_inherited_descriptors() {
  if (!has_all_descriptors()) return request_descriptors();
  if (!claim_socket(*parse_variable<int>(kSessionSocketVariable))) return std::nullopt;
  return InheritedDescriptors{
      adopt_descriptor(kSessionSocketVariable), adopt_descriptor(kEventSocketVariable),
      adopt_descriptor(kStoreDescriptorVariable), adopt_descriptor(kResultPageVariable),
      adopt_descriptor(kMailboxDescriptorVariable)};
}

}  // namespace banyan::client
