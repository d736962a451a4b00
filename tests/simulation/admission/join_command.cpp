#include "simulation/admission/join_command.hpp"

#include "simulation/admission/processes.hpp"

namespace banyan::simulation::admission {

JoinCommand::JoinCommand(Context& context, const NodeTable& table,
                         std::vector<test::SimulatedProcess*> daemons,
                         const std::vector<std::string>& hosts, uint32_t slot_count,
                         DaemonStarter start_daemon)
    : context_(context),
      process_(context.network.add_process()),
      connection_(process_, process_.get_transport(test::SimulatedService::kClient),
                  table.get_entry(kRootNode), list_nodes(table)),
      waiting_daemons_(std::move(daemons)),
      start_daemon_(std::move(start_daemon)) {
  for (size_t index = 0; index < waiting_daemons_.size(); ++index) {
    auto& daemon = request_.daemons.emplace_back(std::make_unique<wire::StartedDaemonT>());
    daemon->endpoint = std::make_unique<Endpoint>(waiting_daemons_[index]->get_endpoint());
    daemon->incarnation = waiting_daemons_[index]->get_incarnation();
    daemon->host = hosts.at(index);
    daemon->slot_count = slot_count;
  }
  connection_.set_callbacks(
      {.on_connected = [this] { connection_.send_frame(make_frame(request_)); },
       .on_frame = std::bind_front(&JoinCommand::handle_frame, this),
       .on_failed =
           [](const RootConnection::Failure& failure) {
             report_violation("join: the command finds no root: {}", failure.detail);
           }});
  connection_.connect_to_root();
}

void JoinCommand::handle_frame(const Frame& frame) {
  if (frame.type == kFrameType<wire::NodesAdmitted>) {
    const auto table = std::make_shared<const NodeTable>(
        NodeTable::from_frame(decode_frame(frame.payload).value()).value());
    for (test::SimulatedProcess* daemon : std::exchange(waiting_daemons_, {})) {
      context_.get_scheduler().schedule_task(
          context_.network.draw_duration(20ms),
          [start_daemon = start_daemon_, daemon, table] { start_daemon(*daemon, table); });
    }
  } else if (const auto refusal = unpack_header<wire::JoinRefusedT>(frame)) {
    report_violation("join: the root refuses: {}", refusal->reason);
  } else if (auto result = unpack_header<wire::NodesJoinedT>(frame)) {
    context_.trace_event(TraceLevel::kCluster, "{} node(s) from {} have joined",
                         request_.daemons.size(), result->first_node);
    result_ = std::move(result);
    exit_process();
  }
}

void JoinCommand::exit_process() {
  process_.crash();
  for (test::SimulatedProcess* daemon : std::exchange(waiting_daemons_, {})) daemon->crash();
}

}  // namespace banyan::simulation::admission
