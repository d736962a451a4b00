#include "simulation/admission/processes.hpp"

#include <csignal>

#include "core/base/event_log.hpp"
#include "support/heap_segment.hpp"

namespace banyan::simulation::admission {

using enum test::SimulatedService;

std::vector<NodeEntry> list_nodes(const NodeTable& table) {
  std::vector<NodeEntry> nodes;
  nodes.reserve(table.get_node_count());
  for (NodeIndex node = 0; node < table.get_node_count(); ++node) {
    nodes.push_back(table.get_entry(node));
  }
  return nodes;
}

void Daemon::join_tree(Checker& checker, const std::shared_ptr<const NodeTable>& table,
                       size_t max_job_count, RootStarter start_root) {
  Mesh& mesh = join_mesh(table, {.start_root = std::move(start_root)});
  node_.emplace(mesh, Node::Ports{.create_segment = &test::create_heap_segment,
                                  .get_statistics = [this] { return get_statistics(); },
                                  .shutdown = make_shutdown_callbacks()});
  node_->job_runner.set_capacity_check([max_job_count](size_t job_count, size_t /*rank_count*/) {
    return job_count > max_job_count ? std::optional<std::string>("it is full") : std::nullopt;
  });
  directory_.emplace(process_.get_transport(kClient), mesh);
  if (checker.children != nullptr) {
    ranks_ = std::make_unique<SpawningRanks>(*checker.children, process_, *node_);
  } else {
    ranks_ = std::make_unique<ScriptedRanks>(checker, process_, *node_);
  }
  if (const auto view = find_first_view(*table)) mesh.install_view(*view);
}

void ResidentRoot::join_tree(Checker& checker, const std::shared_ptr<const NodeTable>& table,
                             size_t max_link_count,
                             const std::optional<wire::CandidacyT>& candidacy) {
  main_loop_.set_event_handler([this, &checker](const Event& event) {
    context_.trace_event(TraceLevel::kCluster, "root logs {} {:x} {{{}}}: {}", event.type,
                         event.job_id, event.nodes.to_string(), event.message);
    unwritten_events_.push_back(event);
    if (store_.on_event) store_.on_event(event);
    if (event.type == "job_started") checker.on_job_admitted(event.job_id, event.nodes);
    if (event.type == "job_finished") checker.on_job_finished(event.job_id);
  });
  queue_.emplace(
      main_loop_,
      JobQueue::Ports{
          .send_to_submitter =
              [this](SubmissionId id, JobId job_id, const Frame& frame) {
                clients_->route_job_frame(id, job_id, frame);
              },
          .get_wall_time_ms = [this] { return context_.get_time().time_since_epoch() / 1ms; },
          .flush_events = std::bind_front(&ResidentRoot::flush_events, this, std::ref(checker)),
          .can_start_job = [this](SubmissionId id) { return clients_->can_start_job(id); },
          .is_output_pending = [this](SubmissionId id) { return clients_->is_output_pending(id); },
          .on_job_requeued = [this] { clients_->stop_tree_if_idle(); },
          .write_queue = make_queue_writer(),
          .get_host_names =
              [this] {
                const HostNameTable& hosts = clients_->get_host_names();
                return hosts.list_names(hosts.get_node_count());
              }});
  root_.emplace(join_mesh(table, {}, candidacy),
                queue_->add_coordinator_ports(
                    {.get_host_name = [](NodeIndex node) { return fmt::format("n{}", node); },
                     .get_suspects = [] { return IndexSet(); },
                     .on_job_prepared = [] {},
                     .get_statistics = [this] { return get_statistics(); },
                     .get_unreachable_dead_nodes =
                         [&checker] {
                           return checker.children == nullptr ? IndexSet()
                                                              : checker.get_failed_nodes();
                         }}),
                make_shutdown_callbacks());
  const auto create_service = [this, max_link_count] {
    clients_.emplace(
        client_transport_, *root_, *queue_,
        ClientService::Ports{.set_event_hosts = [](const auto&) {},
                             .request_joins = std::bind_front(&ResidentRoot::request_joins, this),
                             .max_link_count = max_link_count});
  };
  const auto accept_clients = [this] {
    clients_->accept_clients();
    is_serving_ = true;
  };
  if (candidacy) {
    root_->recover_state(create_service, accept_clients);
    return;
  }
  std::vector<std::string> hosts;
  hosts.reserve(table->get_node_count());
  for (NodeIndex node = 0; node < table->get_node_count(); ++node) {
    hosts.push_back(fmt::format("n{}", node));
  }
  store_.resumed_queue.move_to_tree(hosts, context_.get_time().time_since_epoch() / 1ms);
  queue_->import_queue(*root_, std::move(store_.resumed_queue), [=, this, &checker] {
    ClientService::save_description(
        *root_, {.hosts = hosts, .slot_counts = std::vector(hosts.size(), checker.slot_count)});
    create_service();
    accept_clients();
  });
  monitor_loop_.schedule_task({}, [this] { membership_->end_startup(); });
}

QueueWriterSet::WriteFunction ResidentRoot::make_queue_writer() {
  if (!store_.write_update) return {};
  return [this](QueueUpdate update, const auto& on_result) {
    store_.write_update(std::move(update), [this, on_result](const QueueWriteResult& result) {
      if (process_.is_alive()) main_loop_.schedule_task({}, std::bind_front(on_result, result));
    });
  };
}

void ResidentRoot::request_joins(const Joins& joins) {
  monitor_loop_.schedule_task({}, [this, joins] {
    if (RootMembership* root = find_root_membership()) root->request_joins(joins);
  });
}

// Events that are not flushed end with the process.
void ResidentRoot::flush_events(Checker& checker, const std::function<void(bool)>& on_flushed) {
  if (checker.is_log_blocked) return;
  context_.get_scheduler().schedule_task(2ms, [this, &checker, on_flushed] {
    if (!process_.is_alive()) return;
    for (const Event& event : std::exchange(unwritten_events_, {})) checker.on_event_written(event);
    main_loop_.schedule_task({}, [on_flushed] { on_flushed(true); });
  });
}

Client::Client(Context& context, Checker& checker, const NodeTable& table, Plan plan)
    : context_(context),
      checker_(checker),
      plan_(std::move(plan)),
      process_(context.network.add_process()),
      connection_(process_, process_.get_transport(kClient), table.get_entry(kRootNode),
                  list_nodes(table)) {
  for (JobScript& job : plan_.jobs) {
    job.submission_id = plan_.jobs.front().id;
    checker.add_job(job);
  }
}

void Client::submit_jobs() {
  const auto on_committed = [this] {
    for (const JobScript& job : plan_.jobs) checker_.on_job_committed(job.id);
    if (plan_.exits_after_commit) process_.crash();
  };
  submitter_.emplace(process_, connection_,
                     wire::SubmitOptionsT{.submission_id = plan_.jobs.front().id,
                                          .job_count = static_cast<uint32_t>(plan_.jobs.size()),
                                          .is_detached = plan_.jobs.front().is_detached,
                                          .launch_timeout_ms = 60'000},
                     Submitter::Callbacks{.on_frame = std::bind_front(&Client::handle_frame, this),
                                          .on_committed = on_committed});
  for (const JobScript& job : plan_.jobs) {
    context_.trace_event(TraceLevel::kCluster, "process {} submits the {} job {:x}",
                         process_.get_index(), job.is_detached ? "detached" : "attached", job.id);
    checker_.on_job_submitted(job.id);
    unfinished_jobs_.try_emplace(job.id);
    wire::JobSpecT spec;
    spec.job_id = job.id;
    spec.map = {plan_.shape};
    spec.environment = {"SHARED=1", fmt::format("JOB={}", job.id)};
    spec.failure_policy = job.failure_policy;
    if (checker_.children != nullptr) {
      spec.programs.push_back(std::make_unique<wire::ProgramT>());
      spec.programs.back()->ranks = {{0, plan_.shape.node_count() * plan_.shape.ranks_per_node()}};
    }
    spec.max_retry_count = job.max_retry_count;
    submitter_->send_request(make_frame(spec));
  }
}

void Client::stall_output(Duration duration) {
  if (!submitter_) return;
  submitter_->set_output_paused(true);
  process_.schedule_task(duration, [this] { submitter_->set_output_paused(false); });
}

void Client::handle_frame(const Frame& frame) {
  if (const auto* output = get_header<wire::RankOutput>(frame)) {
    checker_.on_output_received(*output, get_chunk_index(frame.payload));
  } else if (const auto* consumed = get_header<wire::InputConsumed>(frame)) {
    unfinished_jobs_.at(consumed->job_id()).unconsumed_bytes -= consumed->size_bytes();
  } else if (const auto phase = unpack_header<wire::PhaseEndedT>(frame)) {
    if (phase->phase == wire::Phase::Started) {
      process_.schedule_task({}, [this, id = phase->job_id] { feed_job(id); });
    }
  } else if (const auto result = unpack_header<wire::JobFinishedT>(frame)) {
    checker_.on_result_received(*result);
    unfinished_jobs_.erase(result->job_id);
    if (unfinished_jobs_.empty()) process_.crash();
  }
}

void Client::feed_job(JobId job_id) {
  constexpr size_t kInputWindowBytes = 100;
  const auto entry = unfinished_jobs_.find(job_id);
  if (entry == unfinished_jobs_.end()) return;
  Progress& progress = entry->second;
  const JobScript& script = checker_.get_script(job_id);
  if (script.input_count != 0 && progress.input_count <= script.input_count &&
      progress.unconsumed_bytes < kInputWindowBytes) {
    const uint32_t index = progress.input_count++;
    const Bytes data = index == script.input_count ? Bytes() : make_chunk(index, 30);
    progress.unconsumed_bytes += data.size();
    submitter_->send_request(make_frame(wire::RankInputT{.job_id = job_id}, data));
  }
  if (progress.signal_count < script.signal_count) {
    ++progress.signal_count;
    submitter_->send_request(
        make_frame(wire::SignalJobT{.job_id = job_id, .signal_number = SIGUSR1}));
  }
  process_.schedule_task(context_.network.draw_duration(200ms), [=, this] { feed_job(job_id); });
}

}  // namespace banyan::simulation::admission
