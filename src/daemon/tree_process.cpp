#include "daemon/tree_process.hpp"

#include <sys/stat.h>

#include <asio/executor_work_guard.hpp>

#include "net/tcp/network.hpp"
#include "os/process/resources.hpp"
#include "os/scheduling/scheduling.hpp"

namespace banyan {

namespace {

// A short job ends before failure detection starts, and saves its handshakes.
constexpr std::chrono::milliseconds kFailureDetectionDelay{20};

}  // namespace

TreeProcess::TreeProcess(const wire::TreeOptionsT& options, Role role)
    : event_log(options.event_log_path, /*is_root=*/role == Role::kRoot, options.is_resident) {
  // This process reopens the files and directories that it creates. Ranks get their job's umask.
  ::umask(::umask(S_IRWXG | S_IRWXO) & ~S_IRWXU);
  const auto write_event = std::bind_front(&EventLogWriter::write_event, &event_log);
  scheduler.set_event_handler(write_event);
  monitor.set_event_handler(write_event);
  os::configure_heap();
  const auto start_monitor = [this] { monitor.start_thread(); };
  if (options.spawn_method == wire::SpawnMethod::Fork) {
    // There is no port to accept on.
    scheduler.schedule_task(kFailureDetectionDelay, start_monitor);
  } else if (role == Role::kRoot) {
    // After the first spawn, or the first few if their callbacks need a login.
    const bool uses_ssh = options.spawn_method == wire::SpawnMethod::Ssh;
    scheduler.schedule_task(std::chrono::milliseconds(uses_ssh ? 5 : 0), start_monitor);
  } else {
    start_monitor();  // the thread initializes OpenSSL for the callback
  }
}

void TreeProcess::join_tree(const std::shared_ptr<const NodeTable>& table, NodeIndex self,
                            MembershipCallbacks callbacks,
                            std::optional<wire::CandidacyT> candidacy) {
  // A root that outruns thousands of local nodes would suspect them.
  if (self != kRootNode && !table->are_all_nodes_on_machine_of(self)) {
    os::limit_session_share(table->count_machine_nodes(self));
  }
  net::Network& network = bootstrap->get_network();
  mesh.emplace(scheduler, network.get_transport(net::Service::kMesh), table, self);
  // Nodes accept no mesh link from a candidate.
  if (!candidacy) {
    for (const NodeIndex child : mesh->get_control_tree().get_children(self)) {
      mesh->open_channel(child, Channel::kControl);
    }
  }
  if (self == kRootNode && !table->is_resident()) {
    monitor.defer_calls(scheduler, kFailureDetectionDelay);
  }
  monitor.start_membership(context, *mesh, network.get_transport(net::Service::kMembership), table,
                           std::move(callbacks), std::move(candidacy));
}

void TreeProcess::stop_failure_detection() {
  if (mesh->get_node_table().is_resident()) {
    monitor.stop_membership();
  } else {
    monitor.stop_event_loop();
  }
}

void TreeProcess::run_event_loop() {
  const auto work_guard = asio::make_work_guard(context);
  for (context.poll(); !context.stopped(); context.poll()) {
    poller.wait_for_event([this] { return context.poll_one() > 0 || context.stopped(); },
                          [this] { context.run_one(); });
    // Saves the epoll_wait of context.poll().
    while (poller.is_suspended() && !context.stopped()) context.run_one();
  }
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
