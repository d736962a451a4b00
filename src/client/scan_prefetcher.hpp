// Speeds up a scan: a thread's gets of ranks at a constant stride. A large table is in no cache,
// so a scan is limited by memory latency, and each get prefetches the value of a later one.
#pragma once

#include "rank_abi/store_reader.hpp"

namespace banyan::client {

// Constant-initialized and trivially destructible, so that it can be thread-local.
class ScanPrefetcher {
 public:
  // After a successful get of `rank` and `key`.
  void record_get(const StoreReader& store, uint32_t rank, std::string_view key);

 private:
  uint32_t last_rank_ = 0;
  uint32_t stride_ = 0;  // modulo 2^32
  bool is_scanning_ = false;
};

}  // namespace banyan::client
