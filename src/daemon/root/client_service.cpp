#include "daemon/root/client_service.hpp"

#include <asio/ip/host_name.hpp>
#include <csignal>

namespace banyan {
namespace {

// Above this many bytes that a client has not consumed, the output of its jobs is paused.
constexpr size_t kMaxUnconsumedBytes = size_t{4} << 20;
constexpr const char* kStopReason = "the tree was stopped";

bool is_start_of_job(const Frame& frame) {
  const auto phase = unpack_header<wire::PhaseEndedT>(frame);
  return phase && phase->name == "started";
}

}  // namespace

ClientService::ClientService(Transport& transport, Root& root, StatusSource collect_status,
                             std::function<void(TakeoverPolicy)> set_takeover_policy)
    : transport_(transport),
      root_(root),
      collect_status_(std::move(collect_status)),
      set_takeover_policy_(std::move(set_takeover_policy)),
      records_(root.control_tree.records),
      description_(records_.load_description()),
      queue_(root, description_.slot_counts,
             {.on_admitted = std::bind_front(&ClientService::handle_admission, this),
              .send_to_launcher = std::bind_front(&ClientService::route_job_frame, this)}),
      heartbeat_timer_(root.control_tree.mesh.get_scheduler()),
      stop_timer_(root.control_tree.mesh.get_scheduler()) {
  description_.root_host = asio::ip::host_name();
  add_job_handlers();
  add_tree_handlers();
}

void ClientService::add_job_handlers() {
  requests_.add_handler<wire::SubmitOptionsT>(
      [this](LinkId link, const wire::SubmitOptionsT& options) {
        clients_.at(link).options = options;
        clients_.at(link).has_found_tree_idle = jobs_.empty();
      });
  requests_.add_handler<wire::JobSpecT>(
      [this](LinkId link, const wire::JobSpecT& spec) { submit_job(link, spec); });
  requests_.add_handler<wire::WatchJob>(
      [this](LinkId link, const wire::WatchJob& request) { watch_job(link, request.job_id()); });
  requests_.add_handler<wire::AbortJobT>(
      [this](LinkId link, const wire::AbortJobT& request) { abort_job(link, request); });
  requests_.add_handler<wire::SignalJobT>(
      [this](LinkId, const wire::SignalJobT& request) { root_.jobs.signal_job(request); });
  requests_.add_handler<wire::RankInput>(
      [this](LinkId, const wire::RankInput& input, const Frame& frame) {
        root_.jobs.send_input(input.job_id(), frame);
      });
}

void ClientService::add_tree_handlers() {
  requests_.add_handler<wire::ClientHello>([this](LinkId link, const wire::ClientHello&) {
    description_.dead_nodes = root_.control_tree.mesh.get_view().dead_nodes.to_wire();
    transport_.send_frame(link, make_frame(description_));
  });
  requests_.add_handler<wire::FramesConsumed>(
      [this](LinkId link, const wire::FramesConsumed& consumed) {
        release_bytes(link, consumed.size_bytes());
      });
  requests_.add_handler<wire::StatusRequest>([this](LinkId link, const wire::StatusRequest&) {
    collect_status_(
        [this, link](const wire::TreeStatusT& status) { send_frame(link, make_frame(status)); });
  });
  requests_.add_handler<wire::StopRequest>([this](LinkId, const wire::StopRequest&) {
    is_stopping_ = true;
    abort_jobs_if([](const JobState&) { return true; },
                  {.exit_status = kSignalStatusBase + SIGTERM, .reason = kStopReason});
    stop_tree_if_idle();
  });
}

void ClientService::accept_clients() {
  for (const auto& [job_id, job] : root_.job_table.get_jobs()) {
    jobs_.try_emplace(job_id);
    durable_jobs_.insert(job_id);
  }
  update_takeover_policy();
  transport_.set_handler(this);
  send_heartbeats();
}

void ClientService::on_frame(LinkId link, const Frame& frame) {
  clients_.try_emplace(link);
  if (requests_.dispatch_frame(link, frame)) return;
  transport_.close_link(link);
  on_link_closed(link, CloseReason::kReset, "malformed request");
}

void ClientService::on_link_closed(LinkId link, CloseReason /*reason*/, const std::string& detail) {
  clients_.erase(link);
  for (auto& [job_id, job] : jobs_) job.watchers.erase(link);
  abort_jobs_if([link](const JobState& job) { return job.launcher == link; },
                {.exit_status = kLaunchFailureStatus,
                 .reason = "the launcher was lost: " + detail,
                 .signal_number = SIGKILL});
}

void ClientService::send_frame(LinkId link, const Frame& frame) {
  const auto client = clients_.find(link);
  if (client == clients_.end()) return;
  client->second.unconsumed_bytes += get_encoded_size(frame);
  transport_.send_frame(link, frame);
}

// A client must not learn of a start or a result that the next root would not know of.
void ClientService::send_after_commit(LinkId link, const Frame& frame) {
  root_.control_tree.announcer.run_after_commit([this, link, frame] { send_frame(link, frame); });
}

void ClientService::send_heartbeats() {
  const Frame heartbeat = make_frame(wire::RootHeartbeatT{});
  for (const auto& [link, client] : clients_) {
    if (!is_congested(link)) send_frame(link, heartbeat);
  }
  heartbeat_timer_.start(std::chrono::seconds(1), [this] { send_heartbeats(); });
}

bool ClientService::is_congested(LinkId link) const {
  const auto client = clients_.find(link);
  return client != clients_.end() && client->second.unconsumed_bytes > kMaxUnconsumedBytes;
}

void ClientService::release_bytes(LinkId link, size_t size_bytes) {
  size_t& unconsumed_bytes = clients_.at(link).unconsumed_bytes;
  unconsumed_bytes -= std::min(unconsumed_bytes, size_bytes);
  if (unconsumed_bytes > kMaxUnconsumedBytes / 2) return;
  for (const auto& [job_id, job] : jobs_) {
    if (job.launcher == link) set_output_paused(job_id, false);
  }
}

void ClientService::set_output_paused(JobId job_id, bool is_paused) {
  if (std::exchange(jobs_.at(job_id).is_output_paused, is_paused) != is_paused) {
    root_.jobs.set_job_output_paused(job_id, is_paused);
  }
}

void ClientService::route_job_frame(JobId job_id, const Frame& frame) {
  const bool is_result = frame.type == kFrameType<wire::JobFinished>;
  if (is_result) records_.save_result(job_id, frame);
  const auto entry = jobs_.find(job_id);
  if (entry == jobs_.end()) return;
  const JobState& job = entry->second;
  if (frame.type == kFrameType<wire::RankOutput> && is_congested(job.launcher)) {
    if (job.may_drop_output) return;
    set_output_paused(job_id, true);
  }
  // A slice would keep a receive buffer, with other jobs' output, allocated for a stalled launcher.
  send_frame(job.launcher, copy_frame(frame));
  if (is_result || frame.type == kFrameType<wire::Warning> || is_start_of_job(frame)) {
    for (const LinkId watcher : job.watchers) send_after_commit(watcher, frame);
  }
  if (job.launcher == 0 && is_start_of_job(frame)) {
    durable_jobs_.insert(job_id);
    update_takeover_policy();
  }
  if (!is_result) return;
  jobs_.erase(entry);
  durable_jobs_.erase(job_id);
  update_takeover_policy();
  queue_.schedule_admission();
  stop_tree_if_idle();
}

void ClientService::submit_job(LinkId link, wire::JobSpecT spec) {
  if (!jobs_.try_emplace(spec.job_id, JobState{.launcher = link}).second) return;
  update_takeover_policy();
  if (is_stopping_) {
    route_job_frame(spec.job_id, make_frame(wire::JobFinishedT{.job_id = spec.job_id,
                                                               .exit_status = kLaunchFailureStatus,
                                                               .reason = kStopReason}));
    return;
  }
  const Client& client = clients_.at(link);
  spec.is_detached = client.options.is_detached;
  queue_.add_job(spec, std::chrono::milliseconds(client.options.launch_timeout_ms),
                 client.has_found_tree_idle);
}

void ClientService::handle_admission(JobId job_id) {
  root_.jobs.report_phase(job_id, "admitted");
  JobState& job = jobs_.at(job_id);
  if (!clients_.at(job.launcher).options.is_detached) return;
  records_.mark_detached(job_id);
  job.watchers.insert(std::exchange(job.launcher, 0));
}

void ClientService::watch_job(LinkId link, JobId job_id) {
  if (const Frame* result = records_.find_result(job_id)) {
    send_after_commit(link, *result);
  } else if (const auto entry = jobs_.find(job_id); entry != jobs_.end()) {
    entry->second.watchers.insert(link);
    if (root_.jobs.get_phase_name(job_id) != "running") return;
    send_after_commit(link, make_frame(wire::PhaseEndedT{.job_id = job_id, .name = "started"}));
  } else {
    send_frame(link, make_frame(wire::UnknownJobT{.job_id = job_id}));
  }
}

void ClientService::abort_job(LinkId requester, const wire::AbortJobT& request) {
  const auto entry = jobs_.find(request.job_id);
  if (entry == jobs_.end()) return;
  if (requester != entry->second.launcher) {
    entry->second.may_drop_output = true;
    set_output_paused(request.job_id, false);
  }
  queue_.abort_job(request);
  root_.jobs.abort_job(request);
}

void ClientService::abort_jobs_if(const std::function<bool(const JobState&)>& is_selected,
                                  wire::AbortJobT request) {
  // abort_job may erase the entry.
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    const auto entry = next++;
    request.job_id = entry->first;
    if (is_selected(entry->second)) abort_job(/*requester=*/0, request);
  }
}

void ClientService::stop_tree_if_idle() {
  if (is_stopping_ && jobs_.empty()) {
    root_.control_tree.announcer.run_after_commit(
        [this] { stop_timer_.start({}, [this] { root_.shutdown.stop_subtree(); }); });
  }
}

void ClientService::update_takeover_policy() {
  const TakeoverPolicy policy =
      select_takeover_policy(!durable_jobs_.empty(), jobs_.size() > durable_jobs_.size());
  if (std::exchange(takeover_policy_, policy) != policy) set_takeover_policy_(policy);
}

void ClientService::report_tree_stopped() {
  for (const auto& [link, client] : clients_) send_frame(link, make_frame(wire::TreeStoppedT{}));
}

void ClientService::complete_status(wire::TreeStatusT& status) const {
  for (const auto& job : status.jobs) job->is_detached = records_.is_detached(job->job_id);
  queue_.append_statuses(status);
}

}  // namespace banyan
