// The constants of the protocol in rank.fbs.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace banyan {

// The version covers all that library and daemon share: rank.fbs, the variables below and the
// layouts of shared memory. A release increments it unless older libraries and daemons can ignore
// its changes. A daemon serves the libraries from kMinRankProtocolVersion on, which increases only
// if a change would break those. The framing, the session socket, Initialize and Welcome stay
// compatible in all versions.
inline constexpr uint32_t kRankProtocolVersion = 5;
inline constexpr uint32_t kMinRankProtocolVersion = 2;
// Older libraries do not read a FlagChange.
inline constexpr uint32_t kFlagChangeProtocolVersion = 4;
// Older libraries do not read the store's sparse directory.
inline constexpr uint32_t kSparseDirectoryProtocolVersion = 5;
// Older libraries send no Fetch.key, so they read only what the store holds.
inline constexpr uint32_t kStoreBypassProtocolVersion = 5;

// Environment variables with the numbers of a rank's inherited descriptors.
inline constexpr const char* kSessionSocketVariable = "BANYAN_SESSION_FD";
inline constexpr const char* kEventSocketVariable = "BANYAN_EVENT_FD";
inline constexpr const char* kStoreDescriptorVariable = "BANYAN_STORE_FD";
inline constexpr const char* kResultPageVariable = "BANYAN_RESULT_FD";
// Only in a job that has a FetchMailbox.
inline constexpr const char* kMailboxDescriptorVariable = "BANYAN_MAILBOX_FD";
inline constexpr std::array kDescriptorVariables{kSessionSocketVariable, kEventSocketVariable,
                                                 kStoreDescriptorVariable, kResultPageVariable,
                                                 kMailboxDescriptorVariable};
// The inode numbers of those descriptors, separated by colons. A descendant of a rank may inherit
// the variables above while their numbers refer to unrelated files. Up to 0.4.0 a daemon gives only
// the first number, and a library ignores the rest.
inline constexpr const char* kSessionInodeVariable = "BANYAN_SESSION_INODE";

// For a process whose wrapper has closed those descriptors: ADDRESS:SECRET. It sends that text,
// with a stream socket, to the datagram socket with the abstract name ADDRESS. If no process has
// the session yet, the stream gets the descriptors in the order above. It ends in either case.
inline constexpr const char* kSessionTokenVariable = "BANYAN_SESSION_TOKEN";
// A process without the session aborts the job with the text PREFIX CODE TOKEN, a newline and its
// message, where CODE is one byte. The stream then gets one byte. An older daemon only closes it.
inline constexpr const char* kAbortRequestPrefix = "abort:";

// Requests of one rank that wait for a Completion.
inline constexpr size_t kMaxPendingRequestCount = 1024;
inline constexpr size_t kMaxAbortMessageSize = 1024;
inline constexpr size_t kMaxTokenRequestSize = 256 + kMaxAbortMessageSize;

}  // namespace banyan
