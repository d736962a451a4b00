#pragma once

#include "cli/hosts/host_list.hpp"
#include "core/base/index_set.hpp"
#include "wire/resident_generated.h"

namespace banyan::cli {

IndexSet find_host_nodes(const wire::TreeDescriptionT& tree, const HostList& hosts);

// `banyan nodes drain` and `banyan nodes resume`, for the nodes of `hosts` and those in `nodes`.
// Throws UsageError if the tree lacks one of them.
int execute_drain_command(const std::string& tree_path, const HostList& hosts, IndexSet nodes,
                          bool is_drained);

}  // namespace banyan::cli
