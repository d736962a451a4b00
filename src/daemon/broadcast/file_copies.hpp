// A node's copies of the files of --broadcast.
#pragma once

#include <deque>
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

// Returns a new path in each local directory that has byte_count free bytes and allows execution.
std::deque<std::string> list_copy_directories(uint64_t byte_count);

// Throws std::system_error.
void create_copy_directory(const std::string& path);

// Throws std::runtime_error unless the file at file.source_path has file.part_checksums.
void check_path_linked_file(const wire::BroadcastFileT& file);

// Throws std::runtime_error if, for the copied `executable`, the loader prefers a different file to
// the copy of one of its libraries.
void check_loaded_libraries(const std::string& executable, const std::string& working_directory);

// Returns the `parts` of the file at file.source_path, or none unless they have its checksums.
std::vector<Bytes> read_identical_parts(const wire::BroadcastFileT& file, IndexRange parts);

// Creates the files' copy_paths and link_paths in `directory`, but never `directory` itself, so
// that its removal ends the writes. Throws std::system_error, or std::runtime_error for a wrong
// checksum. The parts are in a shared mapping, whose pages it drops from the resident set.
void write_file_copies(const std::string& directory, const std::vector<FileContent>& contents);

}  // namespace banyan
