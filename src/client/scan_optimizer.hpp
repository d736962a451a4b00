// Speeds up a scan: a thread's gets of ranks at a constant stride. A large table is in no cache,
// so a scan is limited by memory latency, and many scans on one machine by memory bandwidth.
//
// Against the latency, each get prefetches the value of a later one. Against the bandwidth, ranks
// that share a CPU yield it after each window of the table, so that the others read that window
// from the cache.
#pragma once

#include "core/store/store_reader.hpp"

namespace banyan::client {

// Constant-initialized and trivially destructible, so that it can be thread-local.
class ScanOptimizer {
 public:
  // After a get of `rank` and `key` that has found value_size bytes.
  void record_get(const StoreReader& store, uint32_t rank, std::string_view key, size_t value_size,
                  uint32_t local_rank_count);

 private:
  void yield_shared_cpu(uint32_t local_rank_count);

  uint32_t last_rank_ = 0;
  uint32_t stride_ = 0;  // modulo 2^32
  bool is_scanning_ = false;
  size_t window_bytes_ = 0;
  uint32_t cpu_count_ = 0;             // read on first use
  uint32_t slow_yield_count_ = 0;      // consecutive
  uint32_t skipped_window_count_ = 0;  // before the next yield
};

}  // namespace banyan::client
