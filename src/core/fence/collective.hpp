// Broadcast and allreduce as the payload of a fence: contributions merge in the enter votes, and
// the root's decision carries the result. Every merge is exactly associative and commutative, so
// the result does not depend on the tree or on the order of arrival.
#pragma once

#include "core/fence/collective_call.hpp"
#include "wire/bytes.hpp"

namespace banyan {

// A default-constructed state is the contribution to a plain fence.
using CollectiveState = wire::CollectiveStateT;

// `call` has passed validate_call, and `input` has get_input_size bytes.
CollectiveState make_contribution(const wire::CollectiveCall& call, ByteSpan input);
void merge_contributions(CollectiveState& total, const CollectiveState& other);
std::vector<uint8_t> compute_result(const CollectiveState& total);

}  // namespace banyan
