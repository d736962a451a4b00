#pragma once

#include "core/admission/root_connection.hpp"
#include "simulation/context.hpp"
#include "wire/join_generated.h"

namespace banyan::simulation::admission {

// One `banyan nodes add`, from the moment at which its daemons have called back.
class JoinCommand {
 public:
  // `table` has the nodes that the tree's files list. start_daemon gets the table of one of
  // `daemons`.
  using DaemonStarter =
      std::function<void(test::SimulatedProcess&, const std::shared_ptr<const NodeTable>&)>;
  JoinCommand(Context& context, const NodeTable& table,
              std::vector<test::SimulatedProcess*> daemons, const std::vector<std::string>& hosts,
              uint32_t slot_count, DaemonStarter start_daemon);

  // The daemons that lack their table exit too.
  void exit_process();
  bool is_running() const { return process_.is_alive(); }
  // Of a command that has ended by itself.
  const std::optional<wire::NodesJoinedT>& get_result() const { return result_; }

 private:
  void handle_frame(const Frame& frame);

  Context& context_;
  test::SimulatedProcess& process_;
  RootConnection connection_;
  std::vector<test::SimulatedProcess*> waiting_daemons_;
  DaemonStarter start_daemon_;
  wire::AddNodesT request_;
  std::optional<wire::NodesJoinedT> result_;
};

}  // namespace banyan::simulation::admission
