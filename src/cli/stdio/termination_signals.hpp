// The signals that end a launcher's jobs, and a way to notice them outside its event loop.
#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace banyan::cli {

// Without SIGHUP if it is ignored, as under nohup.
std::vector<int> list_termination_signals();
std::string describe_termination(int signal_number);

// Returns the signal, or 0 after `timeout`. It also receives one that is blocked or ignored.
// Requires that no other thread accepts it.
int wait_for_termination_signal(std::chrono::milliseconds timeout);

}  // namespace banyan::cli
