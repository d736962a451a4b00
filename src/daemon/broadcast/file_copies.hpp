// A node's copies of the files of --broadcast.
#pragma once

#include <string>
#include <vector>

#include "os/io/file_content.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

struct FileContent {
  wire::BroadcastFileT file;
  std::vector<Bytes> parts;  // as in os::FileDigest
};

// Returns a new path in the first local directory that has byte_count free bytes and allows
// execution. Throws std::runtime_error.
std::string select_copy_directory(uint64_t byte_count);

// Returns the parts of the file at file.source_path if it has the checksum, and otherwise none.
std::vector<Bytes> read_identical_file(const wire::BroadcastFileT& file);

// Creates `directory` and the files' copy_paths in it. Throws std::runtime_error, also for a wrong
// checksum.
void write_file_copies(const std::string& directory, const std::vector<FileContent>& contents);

}  // namespace banyan
