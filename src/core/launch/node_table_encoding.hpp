// The NodeTable as a LaunchCommit frame: 10 bytes per node, plus the addresses once per run of
// consecutive nodes on one machine.
#pragma once

#include <memory>

#include "core/topology/node_table.hpp"
#include "wire/frame.hpp"

namespace banyan {

Frame encode_node_table(const NodeTable& table);

// Returns nullptr if the frame is not a well-formed LaunchCommit.
std::shared_ptr<const NodeTable> decode_node_table(const Frame& frame);

}  // namespace banyan
