#pragma once

#include "core/control/shutdown.hpp"
#include "core/membership/root_membership.hpp"
#include "core/mesh/reliable_mesh.hpp"
#include "core/messaging/messenger.hpp"
#include "simulation/cluster/event_loop.hpp"

namespace banyan::simulation {

// What the root and a daemon have in common. Mirrors src/daemon/tree_process.cpp and monitor.cpp.
class TreeProcess {
 public:
  TreeProcess(Context& context, test::SimulatedHosts& hosts, test::SimulatedProcess& process,
              NodeIndex self);
  virtual ~TreeProcess() = default;

  test::SimulatedProcess& get_process() { return process_; }
  // `root` ends with this process.
  void add_hosted_root(TreeProcess& root) { hosted_roots_.push_back(&root); }
  // Also ends the node's ranks. With is_silent, its machine sends no further packet.
  void exit_process(std::string_view reason, bool is_silent = false);
  // Sends every tree neighbour a frame that tests fencing, as the next event of the main thread.
  void send_canaries();

 protected:
  LaunchPorts get_launch_ports() { return {main_loop_, launch_transport_, spawner_}; }
  Mesh& join_mesh(const std::shared_ptr<const NodeTable>& table, MembershipCallbacks callbacks,
                  const std::optional<wire::CandidacyT>& candidacy = std::nullopt);
  void end_startup();
  RootMembership* find_root_membership() {
    return dynamic_cast<RootMembership*>(membership_.get());
  }
  void record_view(const View& view);
  Shutdown::Callbacks make_shutdown_callbacks();
  wire::Statistics get_statistics() const;

  Context& context_;
  test::SimulatedProcess& process_;
  NodeIndex self_;
  EventLoop main_loop_{process_};
  EventLoop monitor_loop_{process_};
  test::SimulatedSpawner spawner_;
  ObservedTransport launch_transport_;
  ObservedTransport mesh_transport_;
  ObservedTransport membership_transport_;
  std::unique_ptr<ReliableMesh> mesh_;
  std::unique_ptr<Membership> membership_;  // until the shutdown
  const Messenger* messenger_ = nullptr;
  std::vector<TreeProcess*> hosted_roots_;
};

}  // namespace banyan::simulation
