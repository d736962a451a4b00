#pragma once

#include <span>

namespace banyan {

// Implements the command of pmi/pmix/topology_files.hpp, and exits. Returns the status of a
// failure.
int export_topology(const char* shared_path, const char* xml_path, std::span<char*> cpu_lists);

}  // namespace banyan
