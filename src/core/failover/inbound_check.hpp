// Finds out whether other machines can connect to a successor root.
//
// Elections and leases use only links that the root dials, but its recovery and its clients need
// incoming ones. So its heartbeats ask one more node per round to ping it, until a ping arrives.
#pragma once

#include "core/heartbeat/context.hpp"
#include "core/heartbeat/heartbeat.hpp"

namespace banyan::failover {

// The root exits after this many rounds with a quorum and without a ping.
inline constexpr uint32_t kMaxUnreachedRoundCount =
    membership::to_rounds(membership::kFailureTimeout);

class InboundCheck {
 public:
  InboundCheck(const membership::Context& context, membership::Heartbeat& state)
      : context_(context), state_(state) {}

  // After the election.
  void start_check();
  // Once per round, before its heartbeat is sent.
  void run_round();
  void record_ping(NodeIndex node);
  bool has_failed() const { return state_.unreached_round_count > kMaxUnreachedRoundCount; }

 private:
  void end_check();

  const membership::Context& context_;
  membership::Heartbeat& state_;
  IndexSet remote_nodes_;  // empty unless the check is running
};

}  // namespace banyan::failover
