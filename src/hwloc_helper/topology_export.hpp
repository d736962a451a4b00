#pragma once

#include <span>

namespace banyan {

// These implement the commands of pmi/topology_files.hpp, and exit. They return the status of a
// failure.
int export_complete_topology(const char* xml_path);
int export_topology(const char* shared_path, const char* xml_path, std::span<char*> cpu_lists);

}  // namespace banyan
