#include "pmi/pmix/event_router.hpp"

#include "pmi/job_name.hpp"
#include "pmi/pmix/pmix_limits.hpp"

namespace banyan::pmi {
namespace {

// The default of libpmix's MCA parameter pmix_event_eviction_time.
constexpr std::chrono::seconds kSenderCacheTimeout{120};

}  // namespace

IndexSet EventRouter::Program::select_deaths(const std::string& job_name,
                                             const IndexSet& dead_ranks) const {
  IndexSet ranks;
  for (auto [entry, end] = handlers.equal_range(kDeathEventCode); entry != end; ++entry) {
    const Handler& handler = entry->second;
    if (job_name.empty()) {
      ranks |= handler.affected_ranks - handler.excluded_sources - IndexSet::from_indexes({rank});
    } else if (handler.affected_ranks.contains(kForeignRank) &&
               !handler.excluded_sources.contains(kForeignRank)) {
      if (handler.affected_remote_ranks.empty()) return dead_ranks;
      const auto part = handler.affected_remote_ranks.find(parse_job_id(job_name).value_or(0));
      if (part != handler.affected_remote_ranks.end()) ranks |= part->second;
    }
  }
  return ranks & dead_ranks;
}

bool EventRouter::Program::has_handler(const Event& event) const {
  const auto [first, end] = handlers.equal_range(event.header.code);
  return std::any_of(first, end, [&](const auto& entry) {
    return !entry.second.excluded_sources.contains(event.header.source) &&
           !(entry.second.affected_ranks & event.affected_ranks).empty();
  });
}

// A default handler has no codes, so it gets no event. That of Open MPI would abort.
void EventRouter::add_handler(const Peer& peer, const wire::pmi::AddEventHandlerT& request) {
  const ProgramKey key = make_key(peer, request.program_id);
  Program& program =
      programs_.try_emplace(key, Program{peer, request.program_id, request.rank}).first->second;
  for (const int32_t code : request.codes) {
    program.handlers.emplace(
        code, Handler{request.handler_id, IndexSet::from_wire(request.affected_ranks),
                      decode_members(request.affected_remote_ranks),
                      IndexSet::from_wire(request.excluded_sources)});
  }
  for (Event& event : cached_events_) {
    const bool has_handler = program.has_handler(event);
    bool is_replayed_by_library = false;
    if (event.caching_sender == key &&
        (request.codes.empty() ? event.header.is_for_default_handlers : has_handler)) {
      event.caching_sender.reset();
      is_replayed_by_library = scheduler_.get_time() < event.sender_eviction_time;
    }
    if (has_handler && mark_received(program, event) && !is_replayed_by_library) {
      send_event(program, event);
    }
  }
  send_deaths(program);
}

// After the last handler of a code, the next one gets earlier events again.
void EventRouter::remove_handler(const Peer& peer, const wire::pmi::RemoveEventHandlerT& request) {
  const auto entry = programs_.find(make_key(peer, request.program_id));
  if (entry == programs_.end()) return;
  Program& program = entry->second;
  for (const int32_t code : request.codes) {
    std::erase_if(program.handlers, [&](const auto& item) {
      return item.first == code && item.second.id == request.handler_id;
    });
    if (program.handlers.contains(code)) continue;
    std::erase_if(program.received_codes, [code](const auto& item) { return item.second == code; });
    if (code == kDeathEventCode) program.received_deaths = {};
  }
}

void EventRouter::remove_program(const Peer& peer, uint64_t program_id) {
  const ProgramKey key = make_key(peer, program_id);
  programs_.erase(key);
  for (Event& event : cached_events_) {
    if (event.caching_sender == key) event.caching_sender.reset();
  }
}

void EventRouter::deliver_event(const Peer& sender, const wire::pmi::RankEventT& header,
                                const Bytes& info) {
  const ProgramKey sender_key = make_key(sender, header.program_id);
  Event event{.header = header,
              .info = Bytes::copy_from(info.get_span()),
              .id = event_count_++,
              .affected_ranks = IndexSet::from_wire(header.affected_ranks),
              .pending_targets = IndexSet::from_wire(header.targets)};
  if (header.is_cached_by_sender && !sender.expired()) {
    event.caching_sender = sender_key;
    event.sender_eviction_time = scheduler_.get_time() + kSenderCacheTimeout;
  }
  for (auto& [key, program] : programs_) {
    // The sender has run its own handlers.
    if (program.has_handler(event) && mark_received(program, event) && key != sender_key) {
      send_event(program, event);
    }
  }
  uint64_t dropped_id = event.id;
  if (header.is_cached) {
    cached_events_.push_back(std::move(event));
    if (cached_events_.size() <= kMaxCachedEventCount) return;
    dropped_id = cached_events_.front().id;
    cached_events_.pop_front();
  }
  for (auto& [key, program] : programs_) program.received_codes.erase(dropped_id);
}

void EventRouter::deliver_deaths(const IndexSet& ranks, const std::string& job_name) {
  if (ranks.empty()) return;
  dead_ranks_[job_name] |= ranks;
  for (auto& [key, program] : programs_) send_deaths(program);
}

bool EventRouter::mark_received(Program& program, Event& event) {
  if (event.header.has_targets) {
    if (!event.pending_targets.contains(program.rank)) return false;
    event.pending_targets.erase(program.rank);
  }
  return program.received_codes.emplace(event.id, event.header.code).second;
}

void EventRouter::send_event(const Program& program, Event& event) {
  event.header.program_id = program.id;
  send_to_peer(program.peer, make_frame(event.header, event.info));
}

void EventRouter::send_deaths(Program& program) const {
  for (const auto& [job_name, dead_ranks] : dead_ranks_) {
    IndexSet& received_ranks = program.received_deaths[job_name];
    const IndexSet ranks = program.select_deaths(job_name, dead_ranks - received_ranks);
    if (ranks.empty()) continue;
    received_ranks |= ranks;
    send_to_peer(program.peer,
                 make_frame(wire::pmi::RanksLostT{
                     .program_id = program.id, .ranks = ranks.to_wire(), .job_name = job_name}));
  }
}

}  // namespace banyan::pmi
