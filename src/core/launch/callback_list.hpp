// The callbacks of a LaunchProgress. Every ancestor relays them, so they are two flat vectors, in
// which consecutive daemons of one host share their addresses.
#pragma once

#include <map>

#include "core/launch/launch_ports.hpp"

namespace banyan {

wire::LaunchProgressT make_progress(const wire::CallbackT& callback);

// Whether the callbacks are of `slots`, and use exactly the addresses of `progress`. The functions
// below require the latter.
bool are_callbacks_valid(const wire::LaunchProgressT& progress, IndexRange slots);

void append_callbacks(wire::LaunchProgressT& destination, const wire::LaunchProgressT& source);

// Keeps the entries that exist.
void insert_entries(std::map<SlotIndex, NodeEntry>& entries, const wire::LaunchProgressT& progress);

}  // namespace banyan
