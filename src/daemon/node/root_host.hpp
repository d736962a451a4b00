#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "core/topology/node_table.hpp"
#include "event_log/event_log_directory.hpp"
#include "os/process/process.hpp"
#include "wire/launch_generated.h"
#include "wire/successor_generated.h"

namespace banyan {

// Starts `banyan root` as a child of this daemon, which it does not outlive. Thread-safe.
class RootHost {
 public:
  RootHost(const wire::TicketT& ticket, const EventLogDirectory& log_directory);

  // The calling thread must run until the daemon exits. If the process cannot be started, the
  // election passes to the next node.
  void start_root(const NodeTable& table, const wire::CandidacyT& candidacy);
  // At a stop, so that no frozen or replaced root keeps this daemon running after its confirmation.
  void kill_other_roots(uint64_t current_term);
  // Waits until each root has exited, which a blocked write of the event log delays, or has been
  // suspended for 2 s. Calls on_poll every 100 ms.
  void wait_for_roots(const std::function<void()>& on_poll);

 private:
  const EventLogDirectory& log_directory_;
  std::mutex mutex_;
  wire::SuccessorTicketT ticket_;
  std::multimap<uint64_t, os::Process> roots_;  // by term
};

}  // namespace banyan
