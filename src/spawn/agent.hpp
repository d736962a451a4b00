// The agent starts daemons on a host without ssh. Protocol, on a TLS link whose pre-shared key is
// derived from the key file: the client sends one AgentRequest with a ticket; the agent runs its
// own executable as `banyan daemon` with that ticket on stdin, and answers with an AgentReply when
// that process exits. Closing the link earlier kills the process.
#pragma once

#include <cstdint>
#include <string>

#include "spawn/key_file.hpp"

namespace banyan::spawn {

// Clients know nothing of an agent but its address and key, so all agents have one incarnation id.
inline constexpr uint64_t kAgentIncarnation = 1;

struct AgentOptions {
  uint16_t port = 0;
  std::string key_file;
  std::string interface;  // a name or CIDR; empty: all interfaces
};

// Serves until SIGTERM or SIGINT, then returns the exit status 0. Running daemons are unaffected.
// Throws std::exception if the key file is refused or the port cannot be bound.
int run_agent(const AgentOptions& options);

}  // namespace banyan::spawn
