// A program's event handlers. The daemon's EventRouter knows the codes and the filter of each, and
// sends an event once. The matching handlers then run in turn on the session's thread, until one
// completes the event: the first handler, those of one code, those of several, the default handlers
// and the last handler.
#pragma once

#include <deque>
#include <list>
#include <set>

#include "core/groups/members.hpp"
#include "pmi/pmix/common/service_client.hpp"

namespace banyan::pmi {

class Session;

// All members need the session's lock.
class EventHandlers {
 public:
  struct Event {
    wire::pmi::RankEventT header;
    EntryList info;
    std::optional<pmix_proc_t> remote_source;  // a dead process of another job
  };
  // For the library's own use. It runs at once, with the lock, and does not complete the event.
  // It also runs, with nullptr, when get_ended_ranks may have grown.
  using Observer = std::function<void(const Event*)>;
  using RegistrationCompletion = std::function<void(pmix_status_t, size_t handler_id)>;

  explicit EventHandlers(Session& session) : session_(session) {}

  void add_handler(std::span<const pmix_status_t> codes, InfoSpan directives,
                   pmix_notification_fn_t function, RegistrationCompletion completion);
  size_t add_observer(std::span<const pmix_status_t> codes, Observer observer);
  // Returns false if there is no such handler or observer.
  bool remove_handler(size_t handler_id);
  // `encoded_info` is the result of encode_info.
  pmix_status_t notify_event(pmix_status_t code, pmix_data_range_t range, InfoSpan info,
                             const Bytes& encoded_info);
  // Handles a RankEvent, RanksLost or RanksEnded.
  void handle_frame(const Frame& frame);
  // The ranks of the job that have died or exited. It is updated from the first add_observer on.
  const IndexSet& get_ended_ranks() const { return ended_ranks_; }

 private:
  enum class Category : uint8_t { kFirst, kOneCode, kSeveralCodes, kDefault, kLast };
  struct Handler {
    bool accepts_event(const Event& event) const;

    size_t id = 0;
    Category category = Category::kOneCode;
    std::vector<pmix_status_t> codes;
    IndexSet affected_ranks;
    GroupMembers affected_remote_ranks;  // as in AddEventHandler
    std::optional<IndexSet> sources;     // nullopt: any
    std::string name;
    void* return_object = nullptr;
    pmix_notification_fn_t function = nullptr;
    Observer observer;
    bool is_acknowledged = false;  // by the daemon
  };
  struct Chain;
  using EventHandle = std::shared_ptr<const Event>;
  // An event, or one for each of dead_ranks. Those are created one at a time, as each takes 5 KiB.
  struct QueuedEvents {
    EventHandle event;
    std::string job_name;  // as in RanksLost
    IndexSet dead_ranks;
    std::set<size_t> handler_ids;  // of those that may get it
  };

  Handler* find_handler(size_t handler_id);
  std::list<Handler>::iterator find_position(InfoSpan directives);
  // Returns whether the event has a handler that names its code.
  bool dispatch_event(const EventHandle& event, bool is_own_event);
  void queue_events(QueuedEvents entry);
  EventHandle make_death_event(const std::string& job_name, Rank rank) const;
  // These three are called without the lock.
  void start_next_chain();
  static void run_next_handler(std::unique_ptr<Chain> chain);
  static void complete_handler(pmix_status_t status, pmix_info_t* results, size_t result_count,
                               pmix_op_cbfunc_t release, void* release_argument,
                               void* chain_argument);

  Session& session_;
  std::list<Handler> handlers_;  // within a category, in the order in which they run
  size_t handler_count_ = 0;
  std::deque<QueuedEvents> queued_events_;  // the session has a task for each
  bool is_watching_ranks_ = false;
  IndexSet ended_ranks_;
  std::deque<EventHandle> unhandled_events_;  // with PMIX_RANGE_PROC_LOCAL
};

}  // namespace banyan::pmi
