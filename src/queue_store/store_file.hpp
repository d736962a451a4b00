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
  Bytes records;         // without a torn append
  Bytes synced_records;  // a prefix of `records`
  std::string damage;    // not empty: why synced records are missing
};

// Throws if it is damaged.
StoreFileContent read_store_file(const std::string& path);
// Returns the records that precede any damage.
StoreFileContent read_damaged_store_file(const std::string& path);

// A file as its writer has left it. A file that was replaced, restored or truncated has another.
struct FileVersion {
  bool operator==(const FileVersion&) const = default;

  uint64_t device = 0;
  uint64_t inode = 0;
  uint64_t size_bytes = 0;
};

enum class IfExists : uint8_t { kReplace, kFail };
enum class Sync : uint8_t { kNow, kLater };

// The file appears complete and synced, with mode 0600.
FileVersion create_store_file(const std::string& path, uint64_t queue_id, std::string_view records,
                              IfExists if_exists);
// Throws, and changes nothing, unless the file has `version`. After any exception the file must get
// no further append, because a later sync would not report the pages that a failed one has dropped.
FileVersion append_to_store_file(const std::string& path, uint64_t queue_id, FileVersion version,
                                 std::string_view records, Sync sync);
void check_file_version(const std::string& path, FileVersion version);
// A hash of the inode number and the time of the last status change, which no copy preserves.
uint64_t compute_file_identity(const std::string& path);

// NFS caches the result of a lookup, also a failed one, until the directory is opened again.
void revalidate_directory(const std::string& path);
void sync_directory(const std::string& path);

}  // namespace banyan
