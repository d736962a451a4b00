// The shared memory files that a killed MPICH or Intel MPI rank leaves behind. Their directory is
// fixed.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace banyan::pmi {

// The files that MPICH 5 names after the KVS name.
std::vector<std::string> get_named_files(std::string_view kvs_name, uint32_t node_id);

// The file with a random name that a put of `value` announces to the node's other ranks, if any.
std::optional<std::string> find_published_file(std::string_view value);

}  // namespace banyan::pmi
