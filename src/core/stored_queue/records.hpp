// The records of the queue store (docs/queue-store.md): frames whose payload is a checksum.
#pragma once

#include <functional>
#include <string>

#include "wire/frame.hpp"

namespace banyan {

// Appends the type and header of `frame`.
void append_record(std::string& records, const Frame& frame);

// Returns the size of the valid records at the start of `records`, which must be aligned to 8.
size_t visit_records(const Bytes& records, const std::function<void(const Frame&)>& visit);

// What a root adds to the store in one step.
struct QueueUpdate {
  // job_records describe the whole queue, in place of the earlier ones.
  bool is_snapshot = false;
  std::string job_records;
  // StoredResults. They are kept when a snapshot omits their jobs.
  std::string result_records;
};

}  // namespace banyan
