#include "daemon/tree_process.hpp"

#include <asio/executor_work_guard.hpp>

#include "net/network.hpp"
#include "os/resources.hpp"

namespace banyan {

TreeProcess::TreeProcess(const wire::TreeOptionsT& options) {
  os::configure_heap();
  if (options.spawn_method != wire::SpawnMethod::Fork) {
    monitor.start_thread();
    return;
  }
  // Without a port to accept on, the thread only detects failures. A short job ends before that.
  constexpr std::chrono::milliseconds kMonitorStartDelay{20};
  scheduler.schedule_task(kMonitorStartDelay, [this] { monitor.start_thread(); });
}

void TreeProcess::join_tree(const std::shared_ptr<const NodeTable>& table, NodeIndex self,
                            MembershipCallbacks callbacks,
                            std::optional<wire::CandidacyT> candidacy) {
  net::Network& network = bootstrap->get_network();
  mesh.emplace(scheduler, network.get_transport(net::Service::kMesh), table, self);
  // Nodes accept no mesh link from a candidate.
  if (!candidacy) {
    for (const NodeIndex child : mesh->get_control_tree().get_children(self)) {
      mesh->open_channel(child, Channel::kControl);
    }
  }
  monitor.start_membership(context, *mesh, network.get_transport(net::Service::kMembership), table,
                           std::move(callbacks), std::move(candidacy));
}

void TreeProcess::run_event_loop() {
  const auto work_guard = asio::make_work_guard(context);
  context.run();
}

void TreeProcess::stop_event_loop() {
  schedule_after_flush(scheduler, [this] { context.stop(); });
}

wire::Statistics TreeProcess::get_statistics(const Messenger& messenger) {
  const wire::Statistics network = bootstrap->get_network().get_statistics();
  return {network.bytes_sent(), network.bytes_received(), network.connections_opened(),
          mesh->get_resent_frame_count() + messenger.get_resent_message_count(),
          os::get_peak_memory_bytes()};
}

}  // namespace banyan
