// Answers PMI-1 gets from the mapped store, without a request to the daemon.
#pragma once

#include "rank_abi/mapped_store.hpp"
#include "rank_abi/pmi1_records.hpp"

namespace banyan::client {

// Constant-initialized and trivially destructible.
class DirectReader {
 public:
  // Maps the inherited store, once. Returns false unless its file has the number `inode`.
  bool open_store(uint64_t inode);
  // Writes the value to `output` and returns its length. nullopt leaves the answer to the daemon:
  // an owner is stale, `key` does not name its owner or has none, or `output` is too short.
  std::optional<size_t> read_value(std::string_view key, std::span<char> output);

 private:
  bool is_open_ = false;
  MappedStore store_;
};

}  // namespace banyan::client
