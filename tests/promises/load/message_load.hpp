// Bursts of messages to Zipf-distributed peers. A message's tag is its sequence number for that
// pair of ranks, and its payload starts with the time of the send call.
#pragma once

#include <stop_token>

#include "workload.hpp"

namespace promises {

// Returns after a stop request, once every send has an outcome.
void send_messages(const std::stop_token& stop_token, Workload& workload);

// Returns after the end marker, once no message is left.
void receive_messages(Workload& workload);

void send_end_marker(const Workload& workload);

}  // namespace promises
