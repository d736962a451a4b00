#include "core/fence/fence_participant.hpp"

#include "core/topology/rank_set.hpp"

#include "core/job/failure_policy.hpp"

namespace banyan {
namespace {

// A shrink that fails is repeated over a smaller set, which the program may use for calls of its
// own. So the shrinks over any set that a repetition can reach have a sequence of their own.
uint64_t get_call_tag(const wire::CollectiveCall& call, const IndexSet& participants,
                      const Job& job) {
  constexpr uint64_t kShrinkTag = 0x9e3779b97f4a7c15;
  const bool is_subset = participants.size() < job.map.get_rank_count();
  return call.kind() == wire::CollectiveKind::Shrink && is_subset ? kShrinkTag : 0;
}

}  // namespace

FenceParticipant::SetState::SetState(const Job& job, const IndexSet& participants,
                                     RankInterface interface, const FenceId& id)
    : participants(participants),
      interface(interface),
      nodes(job.map.get_nodes(participants)),
      id(id),
      queue(job.local_ranks & participants) {}

FenceParticipant::FenceParticipant(ControlTree& tree, JobTable& job_table, Store& store,
                                   RankPoller poll_ranks, Transport* backup_transport)
    : tree_(tree),
      store_(store),
      poll_ranks_(std::move(poll_ranks)),
      notice_relay_(tree.mesh),
      proposals_(tree, job_table),
      exchange_(tree.mesh, store,
                {.is_retired = [this](const FenceId& id) { return is_retired(id); },
                 .on_state_changed = [this](const FenceId& id) { handle_transfer_state(id); },
                 .on_contribution_held =
                     [this](const FenceId& id, NodeIndex owner) { handle_contribution(id, owner); },
                 .on_contribution_missing =
                     [this](const FenceId& id, NodeIndex owner) {
                       FenceStream* stream = streams_.find_stream(id);
                       if (stream != nullptr) stream->handle_missing_contribution(owner);
                     },
                 .on_chunk =
                     [this](const FenceId& id, NodeIndex sender) {
                       FenceStream* stream = streams_.find_stream(id);
                       if (stream != nullptr) stream->handle_chunk(sender);
                     }}),
      backup_(tree.mesh.get_scheduler(), backup_transport,
              {.on_upload_stored = [this](const FenceId& id) { check_transfer(id); },
               .on_reply =
                   [this](const Frame& frame) {
                     tree_.mesh.get_dispatcher().dispatch_frame({kBackupNode, 0, 0}, frame);
                   },
               .on_miss =
                   [this](const FenceId& id, const IndexSet& owners) {
                     FenceStream* stream = streams_.find_stream(id);
                     if (stream != nullptr) stream->handle_backup_miss(owners);
                   },
               .on_state_changed = [this](JobId job_id) { handle_backup_state(job_id); }}),
      streams_(tree, exchange_, backup_) {
  job_table.add_observer(*this);
  register_fence_votes(tree.reducer);
  add_announcement_handlers();
  add_status_handler();
  tree.mesh.add_view_observer([this](const IndexSet&) { resend_notices(); });
}

void FenceParticipant::add_announcement_handlers() {
  Dispatcher<>& dispatcher = tree_.announcer.get_dispatcher();
  dispatcher.add_handler<wire::FenceOpenedT>(
      [this](const wire::FenceOpenedT& opened) { handle_opened(opened); });
  dispatcher.add_handler<wire::FenceTransferRequestT>(
      [this](const wire::FenceTransferRequestT& request) {
        const FenceId id = decode_fence_id(request.id);
        SetState* set = request.is_streamed ? poll_open_set(id) : find_open_set(id);
        if (set != nullptr) set->round->handle_transfer_request(request);
      });
  dispatcher.add_handler<wire::FenceCollectRequestT>(
      [this](const wire::FenceCollectRequestT& request) {
        SetState* set = poll_open_set(decode_fence_id(request.id));
        if (set != nullptr) set->round->handle_collect_request(request);
      });
  dispatcher.add_handler<wire::FenceConfirmRequestT>(
      [this](const wire::FenceConfirmRequestT& request) { handle_confirm_request(request); });
  dispatcher.add_handler<wire::FenceDecisionT>(
      [this](const wire::FenceDecisionT& decision) { handle_decision(decision); });
  dispatcher.add_handler<wire::FenceTrimT>(
      [this](const wire::FenceTrimT& trim) { handle_trim(trim); });

  Dispatcher<>& relay_dispatcher = tree_.announcer.get_relay_dispatcher();
  relay_dispatcher.add_handler<wire::FenceDecisionT>([this](const wire::FenceDecisionT& decision) {
    tree_.reducer.retire_votes(decode_fence_id(decision.id));
  });
  relay_dispatcher.add_handler<wire::FenceTrimT>(
      [this](const wire::FenceTrimT& trim) { retire_trimmed_votes(tree_.reducer, trim); });
}

void FenceParticipant::enter_fence(JobId job_id, Rank rank, const IndexSet& participants,
                                   FenceCompletion completion, RankInterface interface,
                                   uint64_t tag) {
  enter_collective(
      job_id, rank, participants, {}, {},
      [completion = std::move(completion)](Status status, const IndexSet& lost_ranks,
                                           ByteSpan /*result*/) { completion(status, lost_ranks); },
      interface, tag);
}

void FenceParticipant::enter_collective(JobId job_id, Rank rank, const IndexSet& participants,
                                        const wire::CollectiveCall& call, ByteSpan input,
                                        CollectiveCompletion completion, RankInterface interface,
                                        uint64_t tag) {
  JobState* state = find_job_state(job_id);
  if (state == nullptr || state->job.get_ended_ranks(interface).contains(rank)) {
    completion(Status::kDisconnected, {}, {});
    return;
  }
  if (!state->job.local_ranks.contains(rank) || !participants.contains(rank) ||
      participants.find_next(state->job.map.get_rank_count()) ||
      validate_call(call, participants) != Status::kOk ||
      input.size() != get_input_size(call, rank)) {
    completion(Status::kInvalidArgument, {}, {});
    return;
  }
  uint32_t& pending_count = state->pending_counts[rank];
  if (pending_count == kMaxPendingFencesPerRank) {
    completion(Status::kLimitExceeded, {}, {});
    return;
  }

  tag ^= get_call_tag(call, participants, state->job);
  SetState& set =
      find_or_create_set(*state, participants, get_fence_subject(participants, interface, tag));
  if (const auto outcome = set.queue.enter_failed_fence(rank)) {
    completion(outcome->status, outcome->lost_ranks, {});
    return;
  }
  ++pending_count;
  set.queue.add_entry(
      {{rank, state->store.get_put_count(), state->entry_count++}, std::move(completion)},
      make_contribution(call, input));
  advance_set(*state, set);
}

void FenceParticipant::fail_pending_fences(JobId job_id, const IndexSet& participants,
                                           RankInterface interface, uint64_t tag) {
  JobState* state = find_job_state(job_id);
  if (state == nullptr) return;
  const auto entry = state->sets.find(get_fence_subject(participants, interface, tag));
  if (entry == state->sets.end()) return;
  SetState& set = entry->second;
  set.is_abandoned = true;
  if (set.round) set.round->report_faults(find_faults(state->job, set));
}

void FenceParticipant::disable_streaming(JobId job_id) {
  if (JobState* state = find_job_state(job_id)) state->allows_streaming = false;
}

size_t FenceParticipant::get_record_count() const {
  size_t record_count = exchange_.get_transfer_count();
  for (const auto& [job_id, state] : jobs_) record_count += state.sets.size();
  return record_count;
}

FenceParticipant::JobState* FenceParticipant::find_job_state(JobId job_id) {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

FenceParticipant::SetState* FenceParticipant::find_open_set(const FenceId& id) {
  JobState* state = find_job_state(id.job_id);
  if (state == nullptr) return nullptr;
  const auto entry = state->sets.find(id.subject);
  const bool is_open = entry != state->sets.end() && entry->second.id == id && entry->second.round;
  return is_open ? &entry->second : nullptr;
}

bool FenceParticipant::is_retired(const FenceId& id) {
  const JobState* state = find_job_state(id.job_id);
  if (state == nullptr) return true;
  if (streams_.find_stream(id) != nullptr) return false;
  const auto entry = state->sets.find(id.subject);
  return id.sequence <
         (entry == state->sets.end() ? state->first_sequence : entry->second.id.sequence);
}

FenceParticipant::SetState& FenceParticipant::find_or_create_set(JobState& state,
                                                                 const IndexSet& participants,
                                                                 uint64_t subject) {
  const FenceId id{state.job.id, subject, state.first_sequence};
  return state.sets.try_emplace(subject, state.job, participants, get_fence_interface(subject), id)
      .first->second;
}

FenceFaults FenceParticipant::find_faults(const Job& job, const SetState& set) {
  const IndexSet exited_ranks =
      (job.get_ended_ranks(set.interface) - job.dead_local_ranks) & set.participants;
  return {.exited_ranks = set.is_abandoned ? job.local_ranks & set.participants
                                           : set.queue.select_absent_ranks(exited_ranks),
          .dead_ranks = (job.dead_local_ranks | job.dead_ranks) & set.participants,
          .pending_fence_count = set.queue.get_pending_count()};
}

bool FenceParticipant::can_stream(const JobState& state, const SetState& set) {
  return state.allows_streaming && !state.is_preparing &&
         (streams_.are_deaths_fatal(state.job) || backup_.can_upload(state.job.id)) &&
         streams_.can_add_stream(state.job.id, set.nodes);
}

void FenceParticipant::open_round(JobState& state, SetState& set) {
  if (set.round) return;
  set.round =
      std::make_unique<FenceRound>(FenceRound::Services{tree_, notice_relay_, exchange_, streams_,
                                                        backup_, state.store, state.job},
                                   set.id, set.participants, set.nodes, set.queue);
  set.round->report_faults(find_faults(state.job, set));
  if (set.has_lost_ranks) set.round->send_notice();
  // The handshakes for a job's first transfer overlap with the wait for the other local ranks.
  if (state.has_opened_channels ||
      state.store.get_own_bytes() * set.nodes.size() <= kMaxInlineBytes) {
    return;
  }
  state.has_opened_channels = true;
  const size_t expected_bytes =
      state.store.get_mean_rank_bytes() * (state.job.local_ranks & set.participants).size();
  if (can_stream(state, set) &&
      should_stream(state.job, expected_bytes * set.nodes.size(), set.nodes, set.participants)) {
    streams_.open_channels(state.job, set.nodes);
  } else {
    exchange_.open_channels(state.job.id, set.nodes, expected_bytes);
  }
}

void FenceParticipant::advance_set(JobState& state, SetState& set) {
  if (set.queue.has_any_entered()) open_round(state, set);
  if (set.queue.have_all_entered()) {
    set.round->cast_enter_vote(can_stream(state, set), state.is_preparing);
  }
}

void FenceParticipant::handle_opened(const wire::FenceOpenedT& opened) {
  JobState* state = find_job_state(opened.id.job_id());
  if (state == nullptr) return;
  const IndexSet participants = IndexSet::from_wire(opened.participants);
  SetState& set = find_or_create_set(*state, participants, opened.id.subject());
  open_round(*state, set);
  set.round->mark_known_to_root();
}

void FenceParticipant::handle_confirm_request(const wire::FenceConfirmRequestT& request) {
  const FenceId id = decode_fence_id(request.id);
  if (SetState* set = find_open_set(id)) set->round->handle_confirm_request(request);
  confirm_fence(id);
}

FenceParticipant::SetState* FenceParticipant::poll_open_set(const FenceId& id) {
  SetState* set = find_open_set(id);
  if (set == nullptr) return nullptr;
  // The participants are copied, because the report of an exit can erase `set`.
  const bool are_exits_reported = poll_ranks_(id.job_id, IndexSet(set->participants));
  set = find_open_set(id);
  if (set != nullptr) set->round->record_poll(are_exits_reported);
  return set;
}

void FenceParticipant::confirm_fence(const FenceId& id) {
  SetState* set = poll_open_set(id);
  if (set == nullptr) return;
  if (set->round->can_confirm() || set->round->has_faults()) {
    set->round->cast_confirm_vote();
  } else {
    set->round->schedule_retry([this, id] { confirm_fence(id); });
  }
}

void FenceParticipant::handle_decision(const wire::FenceDecisionT& decision) {
  const FenceId id = decode_fence_id(decision.id);
  tree_.reducer.retire_votes(id);
  SetState* set = find_open_set(id);
  if (set == nullptr) return;
  JobState& state = jobs_.at(id.job_id);
  const EntryQueue::Outcome outcome{
      static_cast<Status>(decision.status),
      decode_rank_set(decision.lost_ranks, decision.lost_nodes, state.job.map)};
  if (outcome.status == Status::kOk) {
    set->round->publish_blocks();
  } else {
    set->round->discard_blocks();
  }
  if (decision.abandons_blocks) set->round->abandon_blocks();
  if (outcome.status != Status::kOk || streams_.find_stream(id) == nullptr) {
    streams_.erase_stream(id);
    exchange_.erase_transfer(id);
  }
  set->round.reset();
  ++set->id.sequence;
  set->has_lost_ranks = outcome.status == Status::kRanksLost;

  const std::vector<EntryQueue::Entry> entries =
      set->queue.apply_outcome(outcome, std::min(decision.fence_count, kMaxPendingFencesPerRank));
  set->queue.trim_failures(state.job.get_ended_ranks(set->interface));
  for (const auto& entry : entries) --state.pending_counts[entry.rank];
  if (outcome.status == Status::kLimitExceeded) mark_reported_puts(state, entries);
  advance_set(state, *set);
  // Completions run last, because they may call enter_fence.
  for (const auto& entry : entries) {
    entry.completion(outcome.status, outcome.lost_ranks, decision.result);
  }
}

void FenceParticipant::mark_reported_puts(JobState& state,
                                          const std::vector<EntryQueue::Entry>& reported_entries) {
  LostPuts& lost_puts = state.store.get_lost_puts();
  for (const auto& entry : reported_entries) lost_puts.mark_reported(entry);
  uint64_t first_sequence = state.entry_count;
  for (const auto& [subject, set] : state.sets) {
    first_sequence = std::min(first_sequence, set.queue.get_first_sequence());
  }
  lost_puts.erase_reported_puts(first_sequence);
}

void FenceParticipant::handle_trim(const wire::FenceTrimT& trim) {
  retire_trimmed_votes(tree_.reducer, trim);
  JobState* state = find_job_state(trim.job_id);
  if (state == nullptr) return;
  state->first_sequence = trim.first_sequence;
  for (auto& [subject, set] : state->sets) {
    const uint64_t sequence = get_sequence_after_trim(trim, subject);
    if (sequence == set.id.sequence) continue;
    // A fence that the root did not know of restarts under its new number.
    streams_.erase_stream(set.id);
    exchange_.erase_transfer(set.id);
    set.round.reset();
    set.id.sequence = sequence;
    set.queue.trim_failures(state->job.get_ended_ranks(set.interface));
    advance_set(*state, set);
  }
  std::erase_if(state->sets, [](const auto& entry) {
    return !entry.second.round && entry.second.queue.empty();
  });
  exchange_.erase_retired_transfers();
}

void FenceParticipant::handle_transfer_state(const FenceId& id) {
  if (FenceStream* stream = streams_.find_stream(id)) stream->handle_transfer_state();
  check_transfer(id);
}

void FenceParticipant::check_transfer(const FenceId& id) {
  if (SetState* set = find_open_set(id)) set->round->check_transfer();
}

void FenceParticipant::handle_backup_state(JobId job_id) {
  streams_.handle_backup_state(job_id);
  for (auto& [subject, set] : jobs_.at(job_id).sets) {
    if (set.round) set.round->check_transfer();
  }
}

void FenceParticipant::handle_contribution(const FenceId& id, NodeIndex owner) {
  if (SetState* set = find_open_set(id)) set->round->upload_contribution(owner);
  FenceStream* stream = streams_.find_stream(id);
  if (stream == nullptr) return;
  stream->handle_contribution(owner);
  check_transfer(id);
}

void FenceParticipant::resend_notices() {
  for (auto& [job_id, state] : jobs_) {
    for (auto& [subject, set] : state.sets) {
      if (set.round) set.round->send_notice();
    }
  }
}

void FenceParticipant::report_faults(const Job& job) {
  JobState* state = find_job_state(job.id);
  if (state == nullptr) return;
  for (auto& [subject, set] : state->sets) {
    if (set.round) set.round->report_faults(find_faults(job, set));
  }
}

void FenceParticipant::on_job_added(const Job& job) {
  if (JobStore* store = store_.find_job_store(job.id)) {
    jobs_.emplace(job.id, JobState{job, *store});
    backup_.add_job(job, *store, tree_.mesh.get_self());
    store->set_reservation_releaser([this, store, &job] {
      if (store->can_bypass() || job.spec.fence_data == wire::FenceData::Stream) {
        streams_.release_decided_tables(job.id);
      }
    });
  }
  // First contacts are slow once the ranks start, so a job that probably streams connects now.
  const IndexSet& nodes = job.map.get_all_nodes();
  const bool always_collects = !job.spec.backup && continues_after_deaths(job.spec);
  if (may_stream(job) && !always_collects && nodes.size() > kHolderCount &&
      should_stream(job, job.map.get_rank_count() * kTypicalRankBytes, nodes,
                    job.map.get_all_ranks())) {
    streams_.open_channels(job, nodes);
    streams_.open_backup_link(job);
  }
}

void FenceParticipant::on_local_rank_ended(const Job& job, Rank /*rank*/) { report_faults(job); }

void FenceParticipant::on_ranks_died(const Job& job, const IndexSet& /*newly_dead_ranks*/) {
  report_faults(job);
}

void FenceParticipant::on_job_removed(const Job& job) {
  jobs_.erase(job.id);
  streams_.erase_job_streams(job.id);
  backup_.remove_job(job.id);
  exchange_.erase_retired_transfers();
}

}  // namespace banyan
