#include "simulation/workload/simulated_rank.hpp"

#include "rank_abi/store_reader.hpp"

namespace banyan::simulation {
namespace {

// Small enough for the workload to pause delivery.
constexpr size_t kBacklogLimit = size_t{128} << 10;

// In a streamed job, one of this many ranks also reads a sequence of ranks, one at a time.
constexpr uint32_t kRanksPerBusyReader = 13;
constexpr uint32_t kSequentialReadCount = 64;

struct CollectiveStep {
  wire::CollectiveCall call;
  std::vector<uint8_t> input;
  std::vector<uint8_t> expected_result;
};

std::vector<uint8_t> encode_double(double value) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(&value);
  return {bytes, bytes + sizeof value};
}

// A sum, or for every second fence a broadcast from the last participant.
CollectiveStep make_collective_step(const FenceName& name, Rank rank) {
  const auto get_term = [&](Rank participant) { return participant + name.sequence + 0.5; };
  const std::vector<Rank> ranks = name.participants.to_vector();
  if (name.sequence % 2 == 1) {
    const std::vector<uint8_t> data = encode_double(get_term(ranks.back()));
    return {{ranks.back(), sizeof(double), wire::CollectiveKind::Broadcast, {}, {}},
            rank == ranks.back() ? data : std::vector<uint8_t>(),
            data};
  }
  double sum = 0;
  for (const Rank participant : ranks) sum += get_term(participant);
  return {{0, 1, wire::CollectiveKind::Allreduce, wire::Datatype::Double, wire::Operation::Sum},
          encode_double(get_term(rank)),
          encode_double(sum)};
}

}  // namespace

SimulatedRank::SimulatedRank(Context& context, const Workload& workload, Node& node,
                             RankSession& session, JobId job_id, Rank rank)
    : SimulatedMessageRank(node.mesh.get_scheduler(), node.messenger, job_id, rank, kBacklogLimit),
      context_(context),
      workload_(workload),
      node_(node),
      session_(session),
      job_id_(job_id),
      rank_(rank),
      members_(IndexRange{0, context.scenario.get_rank_count()}) {
  session.send_request(rank, [this] {
    node_.job_runner.on_rank_initialized(job_id_, rank_, RankInterface::kLibbanyan);
  });
  start_round();
}

void SimulatedRank::schedule_step(Duration delay, void (SimulatedRank::*step)()) {
  context_.get_scheduler().schedule_task(delay, [this, step] {
    if (is_running()) (this->*step)();
  });
}

void SimulatedRank::start_round() {
  if (round_index_ == workload_.rounds.size()) {
    context_.notify_observers(&Observer::on_rank_completed, rank_);
    session_.end_rank(rank_, {});
    return;
  }
  subset_index_ = 0;
  schedule_step(get_round().steps[rank_].compute_time, &SimulatedRank::put_and_send);
}

void SimulatedRank::put_and_send() {
  const RankStep& step = get_round().steps[rank_];
  if (step.value) {
    session_.send_request(rank_, [this, key = get_round().key, value = *step.value] {
      node_.store.put_value(job_id_, rank_, key, value);
    });
  }
  for (const auto& [destination, size] : step.sends) {
    context_.trace_event(TraceLevel::kRanks, "rank {} sends {} bytes to rank {}", rank_, size,
                         destination);
    context_.notify_observers(&Observer::on_message_submitted, RankPair{rank_, destination});
    queue_send(destination, size);
  }
  for (const Rank source : step.receives) queue_receive(source);
  is_waiting_for_messages_ = true;
  poll_messages();
}

void SimulatedRank::poll_messages() {
  if (!is_waiting_for_messages_) return;
  // Longer than the base class takes to react to an event.
  constexpr Duration kPollDelay{200};
  node_.mesh.get_scheduler().schedule_task(kPollDelay, [this] {
    if (!is_waiting_for_messages_ || !is_flushed() || !has_finished_receives()) return;
    is_waiting_for_messages_ = false;
    session_.send_reply([this] {
      schedule_step(get_round().steps[rank_].fence_delay, &SimulatedRank::enter_next_fence);
    });
  });
}

void SimulatedRank::on_fragment(const FragmentHeader& header, ByteSpan data) {
  SimulatedMessageRank::on_fragment(header, data);
  poll_messages();
}

void SimulatedRank::on_source_ended(Rank source) {
  SimulatedMessageRank::on_source_ended(source);
  context_.trace_event(TraceLevel::kRanks, "rank {} has drained rank {}", rank_, source);
  context_.notify_observers(&Observer::on_source_ended, RankPair{source, rank_},
                            get_incoming(source).complete_count);
  poll_messages();
}

void SimulatedRank::on_send_outcome(const SendOutcome& outcome) {
  SimulatedMessageRank::on_send_outcome(outcome);
  const uint32_t delivered_count = get_outgoing(outcome.destination).delivered_count;
  context_.trace_event(TraceLevel::kRanks, "rank {} has delivered {} messages to rank {}{}", rank_,
                       delivered_count, outcome.destination, outcome.is_lost ? ", now lost" : "");
  context_.notify_observers(&Observer::on_send_outcome, RankPair{rank_, outcome.destination},
                            delivered_count, outcome.is_lost);
  poll_messages();
}

void SimulatedRank::enter_next_fence() {
  const std::vector<IndexSet>& subsets = get_round().subsets;
  while (subset_index_ < subsets.size() && !subsets[subset_index_].contains(rank_)) ++subset_index_;
  const IndexSet participants =
      subset_index_ < subsets.size() ? subsets[subset_index_] & members_ : members_;
  const FenceName name{participants, fence_counts_[participants]++};
  if (context_.trace_level >= TraceLevel::kRanks) {
    context_.trace_event(TraceLevel::kRanks, "rank {} enters fence {} over {}", rank_,
                         name.sequence, participants.to_string());
  }
  context_.notify_observers(&Observer::on_fence_entered, rank_, name);
  session_.send_request(rank_, [this, participants, name] {
    const CollectiveStep step = context_.scenario.workload.has_collectives
                                    ? make_collective_step(name, rank_)
                                    : CollectiveStep{};
    node_.fence.enter_collective(
        job_id_, rank_, participants, step.call, step.input,
        [=, this](Status status, const IndexSet& lost_ranks, ByteSpan result) {
          if (!is_running()) return;
          if (status == Status::kOk && !std::ranges::equal(result, step.expected_result)) {
            report_violation("P2: rank {} got a wrong result from collective {} over {}", rank_,
                             name.sequence, participants.to_string());
          }
          session_.send_reply(
              [=, this] { handle_fence_outcome(participants, status, lost_ranks); });
        });
  });
}

void SimulatedRank::handle_fence_outcome(const IndexSet& participants, Status status,
                                         const IndexSet& lost_ranks) {
  if (!is_running()) return;
  context_.trace_event(TraceLevel::kRanks, "rank {} leaves its fence: status {}, lost ranks {{{}}}",
                       rank_, static_cast<int>(status), lost_ranks.to_string());
  context_.notify_observers(&Observer::on_fence_returned, rank_, status, lost_ranks);
  if (status == Status::kOk) {
    const Duration delay = context_.scenario.workload.read_delay;
    const StoreReader reader(node_.store.get_segment(job_id_)->get_memory().data(), rank_);
    if (delay == Duration::zero() || !reader.may_have_stale_ranks() ||
        std::exchange(has_delayed_reads_, true)) {
      read_values(participants);
      return;
    }
    context_.get_scheduler().schedule_task(delay, [this, participants] {
      if (is_running()) read_values(participants);
    });
    return;
  }
  if (subset_index_ < get_round().subsets.size()) {
    ++subset_index_;
  } else {
    members_ = members_ - lost_ranks;
  }
  enter_next_fence();
}

void SimulatedRank::read_values(const IndexSet& participants) {
  pending_read_count_ = 1;
  for (const Round& round : std::span(workload_.rounds).first(round_index_ + 1)) {
    for (const Rank owner : round.writers) {
      if (participants.contains(owner)) read_value(round, owner, {});
    }
  }
  if (context_.scenario.is_streamed && !context_.scenario.workload.has_only_puts &&
      rank_ % kRanksPerBusyReader == 0) {
    read_in_sequence(participants & IndexSet({rank_ + 1, rank_ + 1 + kSequentialReadCount}));
  }
  complete_read();
}

void SimulatedRank::read_in_sequence(IndexSet owners) {
  const std::optional<Rank> owner = owners.find_next(0);
  if (!owner) return;
  owners.erase(*owner);
  read_value(get_round(), *owner, owners);
}

void SimulatedRank::read_value(const Round& round, Rank owner, const IndexSet& later_owners) {
  const StoreReader reader(node_.store.get_segment(job_id_)->get_memory().data(), rank_);
  const auto check_value = [this, reader, &round, owner, later_owners,
                            start_time = context_.get_time()](const RecordCopies& copies) {
    if (!is_running()) return;
    if (context_.is_overdue(context_.scenario.get_node(rank_), start_time)) {
      report_violation("P2: rank {} waited over 10 s for a value of rank {}", rank_, owner);
    }
    const std::optional<ByteSpan>& expected = round.steps[owner].value;
    const StoredValue value = copies.find_value(reader, owner, round.key);
    const bool is_expected_value =
        expected.has_value() == (value.data != nullptr) &&
        (!expected || as_string_view({value.data, value.size}) == as_string_view(*expected));
    context_.notify_observers(&Observer::on_value_read, rank_, owner, is_expected_value);
    read_in_sequence(later_owners);
    complete_read();
  };
  ++pending_read_count_;
  if (!reader.is_stale(owner)) {
    check_value({});
    return;
  }
  session_.send_request(rank_, [=, this] {
    node_.fence.fetch_rank(job_id_, rank_, owner, [=, this](const RecordCopies& copies) {
      if (is_running()) session_.send_reply([=] { check_value(copies); });
    });
  });
}

void SimulatedRank::complete_read() {
  if (--pending_read_count_ > 0) return;
  if (subset_index_ < get_round().subsets.size()) {
    ++subset_index_;
    enter_next_fence();
    return;
  }
  ++round_index_;
  start_round();
}

}  // namespace banyan::simulation
