// A node's copies of the files of --broadcast.
#pragma once

#include <string>
#include <vector>

#include "core/base/index_set.hpp"
#include "os/io/file_content.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

struct FileContent {
  wire::BroadcastFileT file;
  std::vector<Bytes> parts;
};

// Returns a new path in the first local directory that has byte_count free bytes and allows
// execution. Throws std::runtime_error.
std::string select_copy_directory(uint64_t byte_count);

// Returns the `parts` of the file at file.source_path, or none unless they have its checksums.
std::vector<Bytes> read_identical_parts(const wire::BroadcastFileT& file, IndexRange parts);

// Creates `directory` and the files' copy_paths in it. Throws std::runtime_error, also for a wrong
// checksum. The parts are in a shared mapping, whose pages it drops from the resident set.
void write_file_copies(const std::string& directory, const std::vector<FileContent>& contents);

}  // namespace banyan
