// Delivers PMIx events to the clients of this node, once to each that has a matching handler.
//
// The library's own delivery repeats cached events at each registration, and its cache drops deaths
// like any other event. It still answers registrations, for the alerts of PMIx_Process_monitor.
#pragma once

#include <chrono>
#include <deque>
#include <set>

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/library.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// Used only on the library's thread. Each `unpacker` has read the request's command.
class EventDelivery {
 public:
  explicit EventDelivery(std::string job_name) : job_name_(std::move(job_name)) {}

  // Sends the cached events and the deaths that the client lacks, after the library's response.
  void record_registration(ClientConnection& connection, uint32_t tag, Unpacker& unpacker);
  void record_deregistration(ClientConnection& connection, Unpacker& unpacker);
  void remove_client(ClientConnection& connection) {
    clients_.erase(connection.shared_from_this());
  }

  // `packed_info` is in the library's encoding. `sender` is null for an event of another node.
  void deliver_event(const wire::pmi::RankEventT& header, std::string packed_info,
                     ClientConnection* sender);
  // Each is an event with the code PMIX_ERR_PROC_TERM_WO_SYNC.
  void deliver_deaths(const IndexSet& ranks);

 private:
  using Processes = std::vector<pmix_proc_t>;  // empty: any process
  struct Event {
    wire::pmi::RankEventT header;
    std::string packed_info;
    uint64_t id = 0;
    Processes affected_processes;
    Processes targets;
    IndexSet notified_targets;  // not even their later programs get the event again
    bool is_for_default_handlers = true;
    // Before release 4.2.3 a sender's library caches the event for its next matching handler.
    std::weak_ptr<ClientConnection> caching_sender;
    std::chrono::steady_clock::time_point sender_eviction_time;
  };
  struct Client {
    bool has_handler(pmix_status_t code, const Processes& affected_processes) const;

    ClientConnection* connection = nullptr;
    pmix_proc_t process{};
    std::multimap<pmix_status_t, Processes> handlers;  // with their affected processes
    std::map<uint64_t, pmix_status_t> received_codes;  // of cached events, by id
    IndexSet received_deaths;
    // A handler must not run before its registration has completed.
    uint32_t pending_registration_count = 0;
    std::vector<std::string> deferred_messages;
  };

  void send_event(Client& client, const Event& event) const;
  void send_deaths(Client& client, const IndexSet& ranks) const;
  void send_notification(Client& client, pmix_status_t code, uint32_t source,
                         std::span<const pmix_info_t> info) const;
  // Returns false if `client` is no target of `event`, or has received it.
  static bool mark_received(Client& client, Event& event);
  static void flush_messages(Client& client);

  std::string job_name_;
  std::map<std::shared_ptr<ClientConnection>, Client> clients_;
  std::deque<Event> cached_events_;
  uint64_t event_count_ = 0;
  IndexSet dead_ranks_;
};

}  // namespace banyan::pmi
