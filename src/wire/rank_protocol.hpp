// The constants of the protocol in rank.fbs.
#pragma once

#include <cstddef>

namespace banyan {

// Environment variables with the numbers of a rank's inherited descriptors.
inline constexpr const char* kSessionSocketVariable = "BANYAN_SESSION_FD";
inline constexpr const char* kEventSocketVariable = "BANYAN_EVENT_FD";
inline constexpr const char* kStoreDescriptorVariable = "BANYAN_STORE_FD";
// The inode number of the session socket. A descendant of a rank may inherit the variables above
// while those descriptor numbers refer to unrelated files.
inline constexpr const char* kSessionInodeVariable = "BANYAN_SESSION_INODE";

// Requests of one rank that wait for a Completion.
inline constexpr size_t kMaxPendingRequestCount = 1024;
inline constexpr size_t kMaxAbortMessageSize = 1024;

}  // namespace banyan
