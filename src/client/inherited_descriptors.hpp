#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "os/io/file_descriptor.hpp"

namespace banyan::client {

struct InheritedDescriptors {
  os::FileDescriptor session_socket;
  os::FileDescriptor event_socket;
  os::FileDescriptor store;
  os::FileDescriptor result_page;    // absent under the daemon of an older release
  os::FileDescriptor fetch_mailbox;  // optional
};

// Takes ownership of the descriptors that the environment names and marks them close-on-exec.
// If a wrapper has closed them, it asks the daemon for new ones. Returns nullopt, and changes
// nothing, if there is no daemon or another process has claimed the session.
std::optional<InheritedDescriptors> claim_inherited_descriptors();

// Ends the job without a session. exit_code is not 0. Returns false unless a daemon has accepted.
bool request_abort(uint8_t exit_code, std::string_view message);

}  // namespace banyan::client
