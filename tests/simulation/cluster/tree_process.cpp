#include "simulation/cluster/tree_process.hpp"

#include "core/membership/node_membership.hpp"

#include "core/base/event_log.hpp"

namespace banyan::simulation {

using enum test::SimulatedService;

// Any type that no protocol sends through the mesh.
using Canary = wire::RootHeartbeatT;

TreeProcess::TreeProcess(Context& context, test::SimulatedHosts& hosts,
                         test::SimulatedProcess& process, NodeIndex self)
    : context_(context),
      process_(process),
      self_(self),
      spawner_(hosts, process),
      launch_transport_(context, self, main_loop_, process.get_transport(kLaunch)),
      mesh_transport_(context, self, main_loop_, process.get_transport(kMesh)),
      membership_transport_(context, self, monitor_loop_, process.get_transport(kMembership)) {
  context.trace_event(TraceLevel::kRanks, "{} starts as process {}", describe_node(self),
                      process.get_index());
  context.notify_all_jobs(&Observer::on_process_started, self);
  const auto trace_event = [&context, self](const Event& event) {
    context.trace_event(TraceLevel::kCluster, "{} logs {} {{{}}}: {}", describe_node(self),
                        event.type, event.nodes.to_string(), event.message);
  };
  process.set_event_handler(trace_event);
  main_loop_.set_event_handler(trace_event);
  monitor_loop_.set_event_handler(trace_event);
}

void TreeProcess::exit_process(std::string_view reason, bool is_silent) {
  if (!process_.is_alive()) return;
  if (is_silent) process_.lose_machine();
  process_.crash();
  for (Context& job : context_.jobs) {
    if (mesh_) {
      job.truth.running_ranks = job.truth.running_ranks - IndexSet(job.scenario.get_ranks(self_));
    }
  }
  context_.trace_event(context_.find_end_time() ? TraceLevel::kRanks : TraceLevel::kCluster,
                       "{} ends: {}", describe_node(self_), reason);
  context_.notify_all_jobs(&Observer::on_process_ended, self_, get_statistics());
  for (TreeProcess* root : hosted_roots_) root->exit_process("its host has ended", is_silent);
}

void TreeProcess::send_canaries() {
  main_loop_.schedule_task({}, [this] {
    if (!mesh_) return;
    std::vector<NodeIndex> peers = mesh_->get_control_tree().get_children(self_);
    if (self_ != kRootNode) peers.push_back(mesh_->get_control_parent());
    for (const NodeIndex peer : peers) {
      mesh_->send_frame(peer, Channel::kControl, make_frame(Canary{}));
    }
  });
}

Mesh& TreeProcess::join_mesh(const std::shared_ptr<const NodeTable>& table,
                             MembershipCallbacks callbacks,
                             const std::optional<wire::CandidacyT>& candidacy) {
  mesh_ = std::make_unique<ReliableMesh>(main_loop_, mesh_transport_, table, self_);
  for (const NodeIndex child : mesh_->get_control_tree().get_children(self_)) {
    if (!candidacy) mesh_->open_channel(child, Channel::kControl);
  }
  mesh_->set_fenced_out_handler([this] { exit_process("the mesh reported its death"); });
  callbacks.on_fenced_out = [this](FencingReason reason) {
    monitor_loop_.schedule_task({}, [=, this] { exit_process(describe_fencing_reason(reason)); });
  };
  callbacks.on_view = [this](const View& view) {
    main_loop_.schedule_task({}, [this, view] { mesh_->install_view(view); });
  };
  callbacks.on_relays = [this](const membership::RelayMap& relays) {
    main_loop_.schedule_task({}, [this, relays] { mesh_->set_known_relays(relays); });
  };
  callbacks.on_dial_request = [this](const wire::MeshDialRequestT& request) {
    main_loop_.schedule_task({}, [this, request] { mesh_->handle_dial_request(request); });
  };
  callbacks.on_announcements = [this](const Frame& batch) {
    main_loop_.schedule_task({}, [this, batch] { mesh_->deliver_batch(batch); });
  };
  callbacks.on_outage_ended = [this] {
    main_loop_.schedule_task({}, [this] { mesh_->redial_stalled_links(); });
  };
  monitor_loop_.schedule_task({}, [this, table, candidacy, callbacks = std::move(callbacks)] {
    if (self_ == kRootNode) {
      membership_ = std::make_unique<RootMembership>(process_, membership_transport_, table,
                                                     callbacks, candidacy);
    } else {
      membership_ = std::make_unique<NodeMembership>(process_, membership_transport_, table, self_,
                                                     callbacks);
    }
  });
  mesh_->set_dial_request_sender([this](const wire::MeshDialRequestT& request) {
    monitor_loop_.schedule_task({}, [this, request] {
      if (membership_) membership_->send_dial_request(request);
    });
  });
  mesh_->set_batch_sender([this](AnnouncementBatch batch) {
    monitor_loop_.schedule_task({}, [this, batch = std::move(batch)] {
      if (membership_) membership_->set_announcements(batch);
    });
  });
  mesh_->set_rank_failure_handler([this] {
    monitor_loop_.schedule_task({}, [this] {
      if (membership_) membership_->record_rank_failure();
    });
  });
  mesh_->add_view_observer([this](const IndexSet&) {
    record_view(mesh_->get_view());
    monitor_loop_.schedule_task({}, [this, view = mesh_->get_view()] {
      if (membership_) membership_->install_view(view);
    });
  });
  mesh_->get_dispatcher().add_handler<Canary>([this](const Sender& sender, const Canary&) {
    context_.notify_all_jobs(&Observer::on_canary_received, sender.node, mesh_->get_view());
  });
  return *mesh_;
}

void TreeProcess::end_startup() {
  monitor_loop_.schedule_task({}, [this] {
    if (membership_) membership_->end_startup();
  });
}

void TreeProcess::record_view(const View& view) {
  if (view.epoch > context_.truth.newest_view.epoch) {
    context_.trace_event(
        TraceLevel::kCluster, "view {:x}: dead nodes {{{}}}, bypassed nodes {{{}}}{}", view.epoch,
        view.dead_nodes.to_string(), view.bypassed_nodes.to_string(), view.is_flat ? ", flat" : "");
    if (view.get_term() != context_.truth.newest_view.get_term()) ++context_.result.failover_count;
    for (Context& job : context_.jobs) job.truth.newest_view = view;
  }
  if (self_ != kRootNode && self_ >= mesh_->get_voter_end() &&
      !mesh_->get_control_tree().get_children(self_).empty()) {
    report_violation("join: the joining node {} is a head in view {:x}", self_, view.epoch);
  }
  context_.notify_all_jobs(&Observer::on_view_installed, self_, view);
}

Shutdown::Callbacks TreeProcess::make_shutdown_callbacks() {
  return {
      .on_stopping = [this] { monitor_loop_.schedule_task({}, [this] { membership_.reset(); }); },
      .on_stopped = [this] { main_loop_.schedule_task({}, [this] { exit_process("shutdown"); }); }};
}

wire::Statistics TreeProcess::get_statistics() const {
  const uint64_t resent_count = messenger_ == nullptr ? 0
                                                      : mesh_->get_resent_frame_count() +
                                                            messenger_->get_resent_message_count();
  return {process_.get_counters().bytes_sent, 0, process_.get_counters().links_opened, resent_count,
          0};
}

}  // namespace banyan::simulation
