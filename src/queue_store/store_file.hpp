// One file of the queue store: a header, and then records (docs/queue-store.md).
//
// The header has the size that has been synced. That tells the torn append of a power loss, which
// nobody has been told of, from damage to records that a command has confirmed.
//
// Every function throws std::system_error if a system call fails, and std::runtime_error for bad
// content. The message names the file.
#pragma once

#include <string>
#include <string_view>

#include "wire/bytes.hpp"

namespace banyan {

// Of the name that a file has until it is complete.
inline constexpr std::string_view kTemporaryPrefix = ".new-";

struct StoreFileContent {
  uint64_t queue_id = 0;
  Bytes records;  // without a torn append
};

StoreFileContent read_store_file(const std::string& path);

enum class IfExists : uint8_t { kReplace, kFail };
enum class Sync : uint8_t { kNow, kLater };

// The file appears complete and synced, with mode 0600. Returns its size.
size_t create_store_file(const std::string& path, uint64_t queue_id, std::string_view records,
                         IfExists if_exists);
// size_bytes is what the last successful call has returned. Returns the new size.
size_t append_to_store_file(const std::string& path, uint64_t queue_id, size_t size_bytes,
                            std::string_view records, Sync sync);

void sync_directory(const std::string& path);

}  // namespace banyan
