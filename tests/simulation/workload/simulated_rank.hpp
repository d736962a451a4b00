// The program of a rank. In each round it computes, puts, exchanges messages, fences over its
// subsets and then over all members, and reads after each successful fence. It removes the lost
// ranks of a failed fence from the members and fences again.
#pragma once

#include "core/node.hpp"
#include "simulation/context.hpp"
#include "simulation/workload/workload.hpp"
#include "support/simulated_message_rank.hpp"

namespace banyan::simulation {

// A rank's connection to its daemon.
class RankSession {
 public:
  virtual ~RankSession() = default;
  // Runs `request` on the daemon's main thread, after the rank's earlier ones.
  virtual void send_request(Rank rank, std::function<void()> request) = 0;
  // Called by the daemon. Runs `reply` once the daemon's lease allows it.
  virtual void send_reply(std::function<void()> reply) = 0;
  // With exit status 0 the rank finalizes first.
  virtual void end_rank(Rank rank, RankExit exit) = 0;
};

class SimulatedRank final : public test::SimulatedMessageRank {
 public:
  SimulatedRank(Context& context, const Workload& workload, Node& node, RankSession& session,
                JobId job_id, Rank rank);

 private:
  void on_fragment(const FragmentHeader& header, ByteSpan data) override;
  void on_source_ended(Rank source) override;
  void on_send_outcome(const SendOutcome& outcome) override;

  bool is_running() const { return context_.truth.running_ranks.contains(rank_); }
  const Round& get_round() const { return workload_.rounds[round_index_]; }
  void schedule_step(Duration delay, void (SimulatedRank::*step)());
  void start_round();
  void put_and_send();
  void poll_messages();
  void enter_next_fence();
  void handle_fence_outcome(const IndexSet& participants, Status status,
                            const IndexSet& lost_ranks);
  void read_values(const IndexSet& participants);
  void read_in_sequence(IndexSet owners);
  void read_value(const Round& round, Rank owner, const IndexSet& later_owners);
  // The last call continues the program.
  void complete_read();

  Context& context_;
  const Workload& workload_;
  Node& node_;
  RankSession& session_;
  JobId job_id_;
  Rank rank_;
  IndexSet members_;
  size_t round_index_ = 0;
  size_t subset_index_ = 0;  // past the last subset: the fence over all members
  uint32_t pending_read_count_ = 0;
  bool has_delayed_reads_ = false;
  bool is_waiting_for_messages_ = false;
  std::map<IndexSet, uint32_t> fence_counts_;
};

}  // namespace banyan::simulation
