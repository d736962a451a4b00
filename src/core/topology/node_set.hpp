// The wire form of a set of nodes: ranges, or a bitmap if that is shorter. No pattern of failures
// makes it longer than one bit per node.
#pragma once

#include <memory>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "wire/node_set_generated.h"

namespace banyan {

// Returns null if `nodes` is empty.
std::unique_ptr<wire::NodeSetT> encode_node_set(const IndexSet& nodes);

// Both accept null, and return only the nodes in `bounds`.
IndexSet decode_node_set(const wire::NodeSet* message, IndexRange bounds = {0, kNodeIndexLimit});
IndexSet decode_node_set(const std::unique_ptr<wire::NodeSetT>& message,
                         IndexRange bounds = {0, kNodeIndexLimit});

}  // namespace banyan
