#pragma once

#include "core/job/job_table.hpp"
#include "core/topology/view.hpp"
#include "wire/launcher_generated.h"

namespace banyan::simulation {

// The sequence-th fence that each of the participants calls over this set.
struct FenceName {
  IndexSet participants;
  uint32_t sequence = 0;
  auto operator<=>(const FenceName&) const = default;
};

struct RankPair {
  Rank source;
  Rank destination;
  auto operator<=>(const RankPair&) const = default;
};

// The events of a simulation. Checkers and the fault injector override those that they need.
class Observer {
 public:
  virtual ~Observer() = default;

  // Every 50 ms of virtual time, for deadlines.
  virtual void on_tick() {}
  // Also called for each frame that is nested in another.
  virtual void on_frame_sent(std::string_view /*type_name*/) {}
  // type_name is that of the innermost frame, and size_bytes that of the outermost.
  virtual void on_bytes_sent(NodeIndex /*node*/, std::string_view /*type_name*/,
                             size_t /*size_bytes*/) {}
  // At most once per process, peer and lane: a link that the process opened has carried packets.
  virtual void on_route_link_used() {}
  virtual void on_process_started(NodeIndex /*node*/) {}
  virtual void on_process_ended(NodeIndex /*node*/, const wire::Statistics& /*statistics*/) {}
  virtual void on_view_installed(NodeIndex /*node*/, const View& /*view*/) {}
  virtual void on_canary_received(NodeIndex /*sender*/, const View& /*receiver_view*/) {}

  // As the launcher sees them.
  virtual void on_job_started() {}
  virtual void on_job_finished(const wire::JobFinishedT& /*result*/) {}

  // As ranks see them.
  virtual void on_rank_started(Rank /*rank*/, NodeIndex /*node*/, const Job& /*job*/) {}
  virtual void on_rank_completed(Rank /*rank*/) {}
  virtual void on_deaths_reported(NodeIndex /*node*/, const Job& /*job*/) {}
  virtual void on_fence_entered(Rank /*rank*/, const FenceName& /*name*/) {}
  virtual void on_fence_returned(Rank /*rank*/, Status /*status*/, const IndexSet& /*lost*/) {}
  virtual void on_value_read(Rank /*rank*/, Rank /*owner*/, bool /*is_expected_value*/) {}
  virtual void on_message_submitted(RankPair /*pair*/) {}
  virtual void on_send_outcome(RankPair /*pair*/, uint32_t /*delivered_count*/, bool /*is_lost*/) {}
  virtual void on_source_ended(RankPair /*pair*/, uint32_t /*received_count*/) {}
};

}  // namespace banyan::simulation
