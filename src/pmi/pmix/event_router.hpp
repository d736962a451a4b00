// Delivers PMIx events to the programs of this node, once to each that has a matching handler. A
// later handler gets the cached events and the deaths that its program lacks.
#pragma once

#include <deque>
#include <map>

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "core/groups/members.hpp"
#include "pmi/pmix/pmix_peer.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

class EventRouter {
 public:
  explicit EventRouter(Scheduler& scheduler) : scheduler_(scheduler) {}

  void add_handler(const Peer& peer, const wire::pmi::AddEventHandlerT& request);
  void remove_handler(const Peer& peer, const wire::pmi::RemoveEventHandlerT& request);
  void remove_program(const Peer& peer, uint64_t program_id);

  // `sender` is empty for an event of another node.
  void deliver_event(const Peer& sender, const wire::pmi::RankEventT& header, const Bytes& info);
  // Each is an event with the code kDeathEventCode. job_name is empty for the programs' own job.
  void deliver_deaths(const IndexSet& ranks, const std::string& job_name = {});

 private:
  // The address identifies the peer, which must remove its programs before its destruction.
  using ProgramKey = std::pair<const void*, uint64_t>;
  struct Event {
    wire::pmi::RankEventT header;
    Bytes info;
    uint64_t id = 0;
    IndexSet affected_ranks;
    IndexSet pending_targets;  // not even a target's later programs get the event again
    std::optional<ProgramKey> caching_sender;
    TimePoint sender_eviction_time;
  };
  struct Handler {
    uint64_t id = 0;
    // The whole filter of AddEventHandler, so that a program gets no event that it would drop.
    IndexSet affected_ranks;
    GroupMembers affected_remote_ranks;
    IndexSet excluded_sources;
  };
  struct Program {
    // Those of `dead_ranks` that one of its handlers accepts.
    IndexSet select_deaths(const std::string& job_name, const IndexSet& dead_ranks) const;
    bool has_handler(const Event& event) const;

    Peer peer;
    uint64_t id = 0;
    uint32_t rank = 0;
    std::multimap<int32_t, Handler> handlers;         // by code
    std::map<uint64_t, int32_t> received_codes;       // of cached events, by id
    std::map<std::string, IndexSet> received_deaths;  // by job name
  };

  static ProgramKey make_key(const Peer& peer, uint64_t program_id) {
    return {peer.lock().get(), program_id};
  }
  // Returns false if `program` is no target of `event`, or has received it.
  static bool mark_received(Program& program, Event& event);
  static void send_event(const Program& program, Event& event);
  void send_deaths(Program& program) const;

  Scheduler& scheduler_;
  std::map<ProgramKey, Program> programs_;
  std::deque<Event> cached_events_;
  uint64_t event_count_ = 0;
  std::map<std::string, IndexSet> dead_ranks_;  // by job name
};

}  // namespace banyan::pmi
