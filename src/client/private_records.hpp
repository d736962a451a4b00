// The records that this rank has read past a full store. They are in the rank's own memory and,
// like the store's, immutable and never freed, so that the results of gets stay valid.
#pragma once

#include <map>
#include <vector>

#include "core/base/types.hpp"
#include "rank_abi/store_reader.hpp"
#include "wire/bytes.hpp"

namespace banyan::client {

class PrivateRecords {
 public:
  struct Entry {
    // The latest put that the store lacks, or nullptr.
    const store_layout::Record* record = nullptr;
    // The entry is up to date as long as StoreReader::get_stale_epoch returns this.
    uint64_t stale_epoch = 0;
  };

  // Returns a default entry if there is none.
  Entry find_entry(Rank owner, std::string_view key) const;
  // `record` is a Record or empty. A put is copied only once. Returns false if that fails.
  bool update_entry(Rank owner, std::string_view key, ByteSpan record, uint64_t stale_epoch);

 private:
  std::map<std::pair<Rank, std::vector<char>>, Entry> entries_;
  std::vector<void*> allocations_;  // keeps replaced records reachable for leak checkers
};

}  // namespace banyan::client
