#include "core/fence/fence_coordinator.hpp"

#include "core/topology/rank_set.hpp"

#include <fmt/format.h>

#include "core/heartbeat/timing.hpp"
#include "core/job/job_protocol.hpp"
#include "core/stream/stream_plan.hpp"

namespace banyan {
namespace {

constexpr uint32_t kReportedFenceCount = 4;
// A fence with a fault runs the confirm round only to name all lost ranks. It waits no longer than
// this for unresponsive nodes.
constexpr Duration kFailureConfirmTimeout = std::chrono::milliseconds(250);
// A failover can leave almost nothing of the 10 s, so a new root at first waits less.
constexpr Duration kFailoverConfirmTimeout = std::chrono::milliseconds(50);
constexpr Duration kFailoverDuration = std::chrono::seconds(1);
static_assert(membership::meets_deadline(kFailureConfirmTimeout + kFailoverConfirmTimeout));
// A stream's last ballot replaces the confirm round if it has taken no longer than that may. After
// a longer one, the nodes that have voted first may have died meanwhile.
constexpr Duration kMaxConfirmationAge = kFailureConfirmTimeout;
// A trim restarts the fences that the root does not know of yet. This minimum interval lets them
// complete a ballot or send a notice before the next one.
constexpr Duration kTrimDelay = std::chrono::seconds(1);
// A table counts as near a limit unless it leaves as much again for concurrent fences and puts.
constexpr uint64_t kFreeBytesPerTableByte = 2;
// A trim advances first_sequence by more than the number of fences that one set can have.
constexpr uint64_t kSequencesPerTrim = uint64_t{1} << 36;

// The record holds the job's last FenceTrim, without the open fences.
std::string get_record_key(JobId job_id) { return fmt::format("fence/{}", job_id); }

IndexSet collect_owners(std::span<const wire::BlockRange> block_ranges) {
  std::vector<IndexRange> owners;
  owners.reserve(block_ranges.size());
  for (const wire::BlockRange& range : block_ranges) {
    owners.push_back({range.node(), range.node() + 1});
  }
  return IndexSet::from_ranges(std::move(owners));
}

uint64_t find_max_range_bytes(std::span<const wire::BlockRange> block_ranges) {
  uint64_t max_bytes = 0;
  for (const wire::BlockRange& range : block_ranges) {
    max_bytes = std::max(max_bytes, range.end_bytes() - range.begin_bytes());
  }
  return max_bytes;
}

}  // namespace

FenceCoordinator::FenceCoordinator(ControlTree& tree, JobTable& job_table,
                                   PhaseHandler report_phase)
    : tree_(tree),
      report_phase_(std::move(report_phase)),
      proposer_(tree, job_table, [this](const FenceId& id) { advance_fence(*find_fence(id)); }),
      demand_estimator_(tree, job_table) {
  job_table.add_observer(*this);
  register_fence_votes(tree.reducer);
  tree.mesh.get_dispatcher().add_handler<wire::FenceNoticeT>(
      [this](const Sender&, const wire::FenceNoticeT& notice) { handle_notice(notice); });
  auto& ballots = tree.reducer.get_dispatcher();
  ballots.add_handler<wire::FenceEnterVoteT>(
      [this](const FenceId& id, const wire::FenceEnterVoteT& vote) {
        handle_enter_vote(id, vote);
      });
  ballots.add_handler<wire::FenceTransferVoteT>(
      [this](const FenceId& id, const wire::FenceTransferVoteT&) { handle_transfer_vote(id); });
  ballots.add_handler<wire::FenceReserveVoteT>(
      [this](const FenceId& id, const wire::FenceReserveVoteT&) { handle_reserve_vote(id); });
  ballots.add_handler<wire::FenceStreamVoteT>(
      [this](const FenceId& id, const wire::FenceStreamVoteT& vote) {
        handle_stream_vote(id, vote);
      });
  ballots.add_handler<wire::FenceBackupVoteT>(
      [this](const FenceId& id, const wire::FenceBackupVoteT& vote) {
        handle_uploads(id, vote.lacks_backup, vote.is_confirmed);
      });
  ballots.add_handler<wire::FenceConfirmVoteT>(
      [this](const FenceId& id, const wire::FenceConfirmVoteT& vote) {
        handle_confirm_vote(id, vote);
      });
}

size_t FenceCoordinator::get_record_count() const {
  size_t record_count = 0;
  for (const auto& [job_id, state] : jobs_) {
    record_count += state.next_sequences.size() + state.open_fences.size();
  }
  return record_count;
}

FenceCoordinator::OpenFence* FenceCoordinator::find_fence(const FenceId& id) {
  const auto state = jobs_.find(id.job_id);
  if (state == jobs_.end()) return nullptr;
  const auto entry = state->second.open_fences.find(id.subject);
  const bool is_open = entry != state->second.open_fences.end() && entry->second.id == id;
  return is_open ? &entry->second : nullptr;
}

FenceCoordinator::OpenFence* FenceCoordinator::find_or_open_fence(
    const FenceId& id, std::span<const wire::IndexRange> participants) {
  if (!jobs_.contains(id.job_id) || proposer_.is_recovering(id.job_id)) return nullptr;
  JobState& state = jobs_.at(id.job_id);
  if (state.open_fences.contains(id.subject)) return find_fence(id);
  const auto record = state.next_sequences.find(id.subject);
  const bool has_record = record != state.next_sequences.end();
  if (id.sequence != (has_record ? record->second : state.first_sequence)) return nullptr;

  OpenFence& fence =
      state.open_fences.try_emplace(id.subject, tree_.mesh.get_scheduler(), state.job)
          .first->second;
  fence.id = id;
  fence.participants = IndexSet::from_wire(participants);
  fence.nodes = state.job.map.get_nodes(fence.participants);
  fence.faults.dead_ranks = state.job.dead_ranks & fence.participants;
  return &fence;
}

void FenceCoordinator::handle_notice(const wire::FenceNoticeT& notice) {
  OpenFence* fence = find_or_open_fence(decode_fence_id(notice.id), notice.participants);
  if (fence == nullptr) return;
  if (!std::exchange(fence->is_known_to_nodes, true)) {
    wire::FenceOpenedT opened;
    opened.id = notice.id;
    opened.participants = notice.participants;
    tree_.announcer.announce_frame(fence->nodes, make_frame(opened));
  }
  if (notice.faults) fence->faults |= FenceFaults::from_wire(*notice.faults);
  advance_fence(*fence);
}

void FenceCoordinator::handle_enter_vote(const FenceId& id, const wire::FenceEnterVoteT& vote) {
  OpenFence* fence = find_or_open_fence(id, vote.participants);
  if (fence == nullptr || fence->stage != Stage::kEntering) return;
  fence->is_known_to_nodes = true;
  if (JobState& state = jobs_.at(id.job_id); state.reported_fence_count < kReportedFenceCount) {
    fence->phase_number = ++state.reported_fence_count;
    report_phase_(id.job_id, fmt::format("fence_{}_entered", fence->phase_number));
  }
  if (vote.collective) {
    fence->faults.is_mismatched = vote.collective->is_mismatched;
    fence->result = compute_result(*vote.collective);
  }

  if (!fence->faults.empty()) {
    advance_fence(*fence);
  } else if (vote.needs_transfer) {
    plan_transfer(*fence, vote);
    request_transfer(*fence);
  } else {
    wire::FenceConfirmRequestT request;
    request.slices = vote.slices;
    request.data = vote.data;
    request_confirmation(*fence, std::move(request));
  }
}

void FenceCoordinator::plan_transfer(OpenFence& fence, const wire::FenceEnterVoteT& vote) const {
  const uint64_t table_bytes = vote.table_size.new_bytes();
  const IndexSet owners = collect_owners(vote.block_ranges) & fence.nodes;
  wire::FenceTransferRequestT& request = fence.transfer_request;
  request.id = encode_fence_id(fence.id);
  request.block_ranges = vote.block_ranges;
  // Votes merge in the order of their arrival, and every node would sort the result.
  std::ranges::stable_sort(request.block_ranges, {}, &wire::BlockRange::node);
  request.table_size = vote.table_size;
  // A backup that is behind would delay this fence too, which only a larger table is worth.
  const bool avoids_backup = vote.is_backup_behind && table_bytes <= vote.free_bytes;
  request.is_streamed = vote.can_stream && !avoids_backup && !owners.empty() &&
                        should_stream(fence.job, table_bytes, fence.nodes, fence.participants,
                                      find_max_range_bytes(vote.block_ranges));
  fence.is_near_limit = table_bytes > vote.free_bytes / kFreeBytesPerTableByte;
  if (!request.is_streamed) return;
  request.owners = owners.to_wire();
  request.needs_backup = vote.needs_backup;
  request.is_reservation_optional =
      !vote.needs_reservation && table_bytes <= vote.max_unreserved_bytes;
  // A node holds at most limit_bytes of the table already. The transfer graph needs all nodes, so
  // the few with a larger limit reserve nothing either.
  fence.exceeds_some_limit = table_bytes / 2 > vote.limit_bytes;
  if (vote.needs_backup && fence.job.spec.fence_data == wire::FenceData::Auto &&
      table_bytes <= vote.free_bytes) {
    request.backup_timeout_us =
        compute_backup_timeout(tree_.mesh.get_node_table(), fence.nodes, table_bytes).count();
  }
}

void FenceCoordinator::announce_request(OpenFence& fence, const Frame& request) {
  fence.request_time = tree_.mesh.get_scheduler().get_time();
  tree_.announcer.announce_frame(fence.nodes, request, Durability::kTransient);
}

void FenceCoordinator::request_transfer(OpenFence& fence) {
  wire::FenceTransferRequestT request = fence.transfer_request;
  const bool must_fit = !request.is_streamed || !request.is_reservation_optional;
  request.is_reservation_only = must_fit && std::exchange(fence.is_near_limit, false);
  if (!must_fit && fence.exceeds_some_limit) request.block_ranges.clear();
  fence.stage = request.is_reservation_only ? Stage::kReserving : Stage::kTransferring;
  announce_request(fence, make_frame(request));
}

void FenceCoordinator::handle_reserve_vote(const FenceId& id) {
  OpenFence* fence = find_fence(id);
  if (fence != nullptr && fence->stage == Stage::kReserving) request_transfer(*fence);
}

void FenceCoordinator::handle_stream_vote(const FenceId& id, const wire::FenceStreamVoteT& vote) {
  if (vote.lacks_backup || !vote.is_backup_late) {
    handle_uploads(id, vote.lacks_backup, vote.is_confirmed);
    return;
  }
  OpenFence* fence = find_fence(id);
  if (fence == nullptr || fence->stage != Stage::kTransferring ||
      std::exchange(fence->is_backup_late, true)) {
    return;
  }
  const wire::FenceCollectRequestT request{.id = encode_fence_id(id),
                                           .copy_time_us = vote.copy_time_us};
  announce_request(*fence, make_frame(request));
}

void FenceCoordinator::handle_uploads(const FenceId& id, bool lacks_backup, bool is_confirmed) {
  OpenFence* fence = find_fence(id);
  // A view change repeats the ballot, also once the fence collects.
  if (fence == nullptr || fence->stage != Stage::kTransferring ||
      !fence->transfer_request.is_streamed) {
    return;
  }
  if (lacks_backup) {
    fence->transfer_request.is_streamed = false;
    request_transfer(*fence);
  } else if (is_confirmed &&
             tree_.mesh.get_scheduler().get_time() - fence->request_time <= kMaxConfirmationAge) {
    fence->stage = Stage::kConfirming;
    handle_confirm_vote(id, {});
  } else {
    request_confirmation(*fence);
  }
}

// The transfer beside a late backup can complete during the reservation that follows its failure.
void FenceCoordinator::handle_transfer_vote(const FenceId& id) {
  OpenFence* fence = find_fence(id);
  if (fence == nullptr) return;
  if (fence->stage == Stage::kReserving || fence->stage == Stage::kTransferring) {
    request_confirmation(*fence);
  }
}

void FenceCoordinator::handle_confirm_vote(const FenceId& id, const wire::FenceConfirmVoteT& vote) {
  OpenFence* fence = find_fence(id);
  if (fence == nullptr || fence->stage != Stage::kConfirming) return;
  fence->faults |= FenceFaults::from_wire(vote);
  const auto proceed = [this, id] {
    OpenFence* open_fence = find_fence(id);
    if (open_fence == nullptr || open_fence->stage != Stage::kConfirming) return;
    open_fence->stage = Stage::kConfirmed;
    advance_fence(*open_fence);
  };
  if (on_confirmed_ && fence->faults.empty()) {
    on_confirmed_(fence->nodes, fence->request_time, proceed);
  } else {
    proceed();
  }
}

void FenceCoordinator::on_job_added(const Job& job) {
  jobs_.try_emplace(job.id, tree_.mesh.get_scheduler(), job);
}

void FenceCoordinator::on_job_removed(const Job& job) {
  jobs_.erase(job.id);
  tree_.records.erase_record(get_record_key(job.id));
}

void FenceCoordinator::restart_fences() {
  failover_end_time_ = tree_.mesh.get_scheduler().get_time() + kFailoverDuration;
  for (auto& [job_id, state] : jobs_) {
    const Frame* record = tree_.records.find_record(get_record_key(job_id));
    const auto* trim = record == nullptr ? nullptr : get_header<wire::FenceTrim>(*record);
    if (trim != nullptr) state.first_sequence = trim->first_sequence();
    proposer_.recover_decision(job_id, [this, &state = state] { trim_records(state); });
  }
}

void FenceCoordinator::on_ranks_died(const Job& job, const IndexSet& newly_dead_ranks) {
  auto& open_fences = jobs_.at(job.id).open_fences;
  for (auto entry = open_fences.begin(); entry != open_fences.end();) {
    OpenFence& fence = (entry++)->second;
    fence.faults.dead_ranks |= newly_dead_ranks & fence.participants;
    advance_fence(fence);
  }
}

void FenceCoordinator::request_confirmation(OpenFence& fence, wire::FenceConfirmRequestT request) {
  fence.stage = Stage::kConfirming;
  request.id = encode_fence_id(fence.id);
  announce_request(fence, make_frame(request));
}

void FenceCoordinator::advance_fence(OpenFence& fence) {
  // The decision follows the deaths that it names, so that survivors find them in the dead set.
  if (fence.stage == Stage::kConfirmed && fence.job.dead_ranks.contains(fence.faults.dead_ranks)) {
    decide_fence(fence);
    return;
  }
  if (fence.faults.empty()) return;
  if (fence.stage < Stage::kConfirming) request_confirmation(fence);
  const bool is_in_failover = tree_.mesh.get_scheduler().get_time() < failover_end_time_;
  fence.failure_timer.start_unless_pending(
      is_in_failover ? kFailoverConfirmTimeout : kFailureConfirmTimeout,
      [this, &fence] { end_confirmation(fence); });
}

void FenceCoordinator::end_confirmation(OpenFence& fence) {
  fence.stage = Stage::kConfirmed;
  FenceFaults announced_faults = fence.faults;
  announced_faults.dead_ranks = fence.faults.dead_ranks & fence.job.dead_ranks;
  if (announced_faults.empty()) return;  // on_ranks_died continues
  fence.faults = announced_faults;
  decide_fence(fence);
}

void FenceCoordinator::decide_fence(OpenFence& fence) {
  const FenceId id = fence.id;
  const IndexSet lost_ranks = fence.faults.dead_ranks | fence.faults.exited_ranks;
  Status status = Status::kOk;
  if (fence.faults.is_limit_exceeded || fence.faults.has_lost_puts) status = Status::kLimitExceeded;
  if (fence.faults.is_mismatched) status = Status::kInvalidArgument;
  if (!lost_ranks.empty()) status = Status::kRanksLost;

  wire::FenceDecisionT decision;
  decision.id = encode_fence_id(id);
  decision.status = static_cast<uint8_t>(status);
  if (!lost_ranks.empty()) {
    auto encoding = encode_rank_set(lost_ranks, fence.job.map, tree_.mesh.get_view().dead_nodes);
    decision.lost_ranks = std::move(encoding.ranks);
    decision.lost_nodes = std::move(encoding.nodes);
  }
  decision.abandons_blocks = status == Status::kLimitExceeded && fence.faults.is_limit_exceeded;
  // A lost rank is missing from every later fence of the set too.
  if (!lost_ranks.empty()) decision.fence_count = std::max(1U, fence.faults.pending_fence_count);
  if (status == Status::kOk) decision.result = fence.result;
  if (!proposer_.announce_decision(fence.nodes, decision)) return;
  tree_.reducer.retire_votes(id);
  if (fence.phase_number != 0) {
    report_phase_(id.job_id, fmt::format("fence_{}_completed", fence.phase_number));
  }

  JobState& state = jobs_.at(id.job_id);
  state.open_fences.erase(id.subject);
  const bool is_new_set = state.next_sequences.insert_or_assign(id.subject, id.sequence + 1).second;
  if (is_new_set || status != Status::kOk) ++state.untrimmed_count;
  // A trim costs every node work in proportion to the open fences.
  if (state.untrimmed_count >= kTrimThreshold + state.open_fences.size()) {
    state.trim_timer.start_unless_pending(kTrimDelay, [this, &state] { trim_records(state); });
  }
}

void FenceCoordinator::trim_records(JobState& state) {
  state.first_sequence += kSequencesPerTrim;
  state.next_sequences.clear();
  state.untrimmed_count = 0;

  wire::FenceTrimT trim;
  trim.job_id = state.job.id;
  trim.first_sequence = state.first_sequence;
  if (tree_.mesh.get_node_table().is_resident()) {
    tree_.records.set_record(get_record_key(trim.job_id), make_frame(trim));
  }
  for (const auto& [subject, fence] : state.open_fences) {
    trim.open_fences.push_back(encode_fence_id(fence.id));
  }
  tree_.announcer.announce_frame(state.job.map.get_all_nodes(), make_frame(trim));
  retire_trimmed_votes(tree_.reducer, trim);
}

}  // namespace banyan
