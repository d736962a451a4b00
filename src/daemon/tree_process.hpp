#pragma once

#include <asio/io_context.hpp>
#include <optional>

#include "core/mesh/reliable_mesh.hpp"
#include "core/messaging/messenger.hpp"
#include "daemon/event_log_writer.hpp"
#include "daemon/monitor.hpp"
#include "os/scheduling/busy_poller.hpp"
#include "spawn/bootstrap.hpp"

namespace banyan {

// What the root and a daemon have in common: two event loops, the launch and then the mesh.
// The process exits without destroying it, because the monitor thread uses it until then.
struct TreeProcess {
  enum class Role : uint8_t { kRoot, kDaemon };

  // Starts the monitor thread, or schedules its start.
  TreeProcess(const wire::TreeOptionsT& options, Role role);

  // Creates the mesh and starts failure detection.
  void join_tree(const std::shared_ptr<const NodeTable>& table, NodeIndex self,
                 MembershipCallbacks callbacks,
                 std::optional<wire::CandidacyT> candidacy = std::nullopt);
  void stop_failure_detection();
  // Returns after stop_event_loop.
  void run_event_loop();
  // Lets the transport write the frames that are already queued.
  void stop_event_loop();
  wire::Statistics get_statistics(const Messenger& messenger);

  EventLogWriter event_log;
  asio::io_context context{1};
  net::AsioScheduler scheduler{context};
  os::BusyPoller<> poller;
  MonitorThread monitor;
  std::optional<Bootstrap> bootstrap;
  std::optional<ReliableMesh> mesh;
};

}  // namespace banyan
