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

// What a root adds to the store in one step. One without records only verifies the files.
struct QueueUpdate {
  // job_records describe the whole queue, in place of the earlier ones.
  bool is_snapshot = false;
  std::string job_records;
  // StoredResults. They are kept when a snapshot omits their jobs.
  std::string result_records;
  // T in jobs-G-T. It increases with each root, and with each change of a root's writer.
  uint64_t file_number = 0;
  // That of the last QueueWriteResult; 0 before the tree's first write.
  uint64_t store_identity = 0;
};

struct QueueWriteResult {
  std::string failure;  // empty: the job_records are synced
  // The same on every host that shares the directory, and another for a copy. 0: the writer has not
  // reached the store.
  uint64_t store_identity = 0;
  bool is_superseded = false;  // another tree has claimed the queue
  int error_number = 0;        // of a system call that has failed; only in the writer's process
};

}  // namespace banyan
