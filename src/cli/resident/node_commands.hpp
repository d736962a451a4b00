#pragma once

#include "cli/hosts/host_list.hpp"
#include "core/base/index_set.hpp"
#include "wire/resident_generated.h"

namespace banyan::cli {

std::vector<std::string> list_host_names(const HostList& hosts);
IndexSet find_host_nodes(const wire::TreeDescriptionT& tree, std::span<const std::string> hosts);

// `banyan nodes drain` and `banyan nodes resume`, for the nodes of `hosts` and those in `nodes`.
// Throws UsageError if the tree lacks one of them.
int execute_drain_command(const std::string& tree_path, const HostList& hosts, IndexSet nodes,
                          bool is_drained);

}  // namespace banyan::cli
