#pragma once

#include "core/job/job_table.hpp"
#include "core/messaging/eager_credit.hpp"
#include "core/messaging/node_streams.hpp"

namespace banyan::messaging {

// What the outbox and the inboxes of one job share on a node.
struct JobContext {
  const Job& job;
  Scheduler& scheduler;
  NodeStreams& streams;
  EagerCredit& eager_credit;
  uint32_t fragment_size;
  IndexSet exited_ranks;  // those whose Exited record has arrived, local ones included

  // No further fragment from `rank` is accepted, and sends to it fail.
  bool has_ended(Rank rank) const {
    return job.dead_ranks.contains(rank) || exited_ranks.contains(rank);
  }

  void send_control(NodeIndex node, RecordKind kind, Rank source, Rank destination,
                    uint32_t amount = 0, uint32_t message_count = 0) const {
    streams.send_record(node,
                        make_record(kind, job.id, source, destination, amount, message_count));
  }
};

}  // namespace banyan::messaging
