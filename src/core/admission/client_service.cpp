#include "core/admission/client_service.hpp"

#include <array>

#include "core/admission/client_timing.hpp"
#include "core/admission/ensemble_sizes.hpp"
#include "core/base/version.hpp"
#include "core/status/status_frames.hpp"
#include "wire/broadcast_generated.h"
#include "wire/client_relay_generated.h"

namespace banyan {
namespace {

constexpr const char* kDescriptionKey = "description";
constexpr const char* kHoldKey = "hold";
// Bounds what is queued for a stopped client.
constexpr uint32_t kMaxUnansweredHeartbeatCount = 4096;
// Per link. A kill of this many jobs waits neither for bulk updates nor for a silent node.
constexpr uint64_t kMaxUnthrottledAbortCount = 16;
// Of events that the root cannot write. The jobs that it has accepted add theirs beyond this.
constexpr size_t kMaxUnwrittenEventBytes = size_t{32} << 20;

// The requests of `stop`, `wait` and `log`, which a client of any release may send.
bool is_stable_request(const Frame& frame) {
  constexpr std::array kTypes{kFrameType<wire::ClientHeartbeat>, kFrameType<wire::CommitRequest>,
                              kFrameType<wire::WatchJob>,        kFrameType<wire::ReleaseResults>,
                              kFrameType<wire::LogRequest>,      kFrameType<wire::LogReceipt>,
                              kFrameType<wire::StopRequest>};
  return std::ranges::count(kTypes, frame.type) != 0;
}

wire::TreeDescriptionT load_description(const RecordStore& records, const std::string& root_host) {
  const Frame* frame = records.find_record(kDescriptionKey);
  auto description = unpack_header<wire::TreeDescriptionT>(frame == nullptr ? Frame{} : *frame);
  if (!description) throw std::runtime_error("the root was lost before the tree had started");
  description->root_host = root_host;
  description->knows_stable_protocol = true;
  return std::move(*description);
}

}  // namespace

void ClientService::save_description(Root& root, const wire::TreeDescriptionT& description) {
  root.control_tree.records.set_record(kDescriptionKey, make_frame(description));
}

void ClientService::hold_queue(Root& root) {
  root.control_tree.records.set_record(kHoldKey, make_frame(wire::DetachTreeT{}));
}

ClientService::ClientService(Transport& transport, Root& root, JobQueue& queue, Ports ports)
    : transport_(transport),
      root_(root),
      queue_(queue),
      ports_(std::move(ports)),
      nodes_(root, queue, ports_, links_,
             load_description(root.control_tree.records, ports_.root_host)) {
  ports_.set_event_hosts(nodes_.get_host_names());
  queue.attach_resident_tree(root, nodes_.list_slot_counts());
  nodes_.update_pool();
  // A restored run may start its ranks before accept_clients.
  if (root.control_tree.records.find_record(kHoldKey) == nullptr) queue.start_recording();
  for (const auto& [submission_id, submission] : queue.get_ledger().get_submissions()) {
    if (submission.get_options().is_detached ||
        (submission.entry.is_released && submission.unfinished_count == 0)) {
      continue;
    }
    sessions_.restore_session(submission_id);
  }
  add_link_handlers();
  add_job_handlers();
  add_tree_handlers();
  add_join_handlers();
}

ClientService::ClientService(Transport& transport, Root& root, JobQueue& queue, Ports ports,
                             wire::TreeDescriptionT description)
    : transport_(transport),
      root_(root),
      queue_(queue),
      ports_(std::move(ports)),
      nodes_(root, queue, ports_, links_, std::move(description)) {
  add_link_handlers();
  add_job_handlers();
  transport_.set_handler(this);
  send_heartbeats();
}

void ClientService::add_job_handlers() {
  requests_.add_handler<wire::SubmitOptionsT>([this](LinkId link,
                                                     const wire::SubmitOptionsT& options) {
    const bool is_new = queue_.get_ledger().find_submission(options.submission_id) == nullptr;
    if (is_new && stopper_.is_stopping()) {
      links_.send_after_commit(link, make_frame(wire::SubmissionRefusedT{.reason = kStopReason}));
    } else if (is_new && ports_.get_unwritten_event_bytes() > kMaxUnwrittenEventBytes) {
      links_.send_after_commit(
          link, make_frame(wire::SubmissionRefusedT{
                    .reason = fmt::format(
                        "the root on {} cannot write its event log, and has over {} MiB of "
                        "events in memory; make the log writable, or stop the tree to save them",
                        ports_.root_host, kMaxUnwrittenEventBytes >> 20)}));
    } else {
      sessions_.open_session(link, options);
    }
  });
  requests_.add_handler<wire::JobSpecT>([this](LinkId link, const wire::JobSpecT& spec) {
    sessions_.submit_job(link, spec);
    if (!stopper_.is_stopping() ||
        (stopper_.keeps_queue() &&
         sessions_.has_detached_session(links_.get_client(link).submission_id))) {
      return;
    }
    queue_.abort_job(
        {.job_id = spec.job_id, .exit_status = kLaunchFailureStatus, .reason = kStopReason});
  });
  requests_.add_handler<wire::OutputReceiptT>(
      std::bind_front(&ClientSessions::consume_output, &sessions_));
  requests_.add_handler<wire::WatchJob>([this](LinkId link, const wire::WatchJob& request) {
    queries_.watch_job(link, request.job_id());
  });
  requests_.add_handler<wire::JobQueryT>(std::bind_front(&JobQueries::send_job_states, &queries_));
  requests_.add_handler<wire::ReleaseResultsT>(
      [this](LinkId, const wire::ReleaseResultsT& request) {
        for (const JobId job_id : request.job_ids) queue_.get_ledger().release_result(job_id);
      });
  requests_.add_handler<wire::AbortJobT>([this](LinkId link, const wire::AbortJobT& request) {
    sessions_.record_kill(links_.get_client(link).submission_id, request.job_id);
    if (++links_.get_client(link).abort_count > kMaxUnthrottledAbortCount) {
      queue_.abort_job_throttled(request);
    } else {
      queue_.abort_job(request);
    }
  });
  requests_.add_handler<wire::SignalJobT>([this](LinkId link, const wire::SignalJobT& request) {
    if (!queue_.signal_job(request) && links_.get_client(link).submission_id == 0) {
      links_.send_after_quorum(link, make_frame(wire::UnknownJobT{.job_id = request.job_id}));
    }
  });
  requests_.add_handler<wire::SuspendSubmission>([this](LinkId link,
                                                        const wire::SuspendSubmission& request) {
    queue_.set_submission_suspended(links_.get_client(link).submission_id, request.is_suspended());
  });
  requests_.add_handler<wire::OutputTruncated>([this](LinkId, const wire::OutputTruncated& answer) {
    queue_.confirm_truncation(answer.job_id());
  });
  requests_.add_handler<wire::RankInput>(
      [this](LinkId, const wire::RankInput& input, const Frame& frame) {
        queue_.send_input(input.job_id(), frame);
      });
  requests_.add_handler<wire::FilePart>(
      [this](LinkId, const wire::FilePart& part, const Frame& frame) {
        Mesh& mesh = root_.control_tree.mesh;
        if (mesh.get_all_nodes().contains(part.node())) {
          mesh.send_frame(part.node(), Channel::kMessage, frame);
        }
      });
}

void ClientService::add_link_handlers() {
  requests_.add_handler<wire::ClientHelloT>(std::bind_front(&ClientService::greet_client, this));
  requests_.add_handler<wire::ClientHeartbeat>([](LinkId, const wire::ClientHeartbeat&) {});
  requests_.add_handler<wire::CommitRequestT>(
      std::bind_front(&ClientService::confirm_requests, this));
}

void ClientService::add_tree_handlers() {
  requests_.add_handler<wire::StatusRequest>([this](LinkId link, const wire::StatusRequest&) {
    ports_.collect_status([this, link](const wire::TreeStatusT& status) {
      for (const Frame& part : make_status_frames(status)) links_.send_frame(link, part);
    });
  });
  requests_.add_handler<wire::RankStatusRequestT>(
      [this](LinkId link, const wire::RankStatusRequestT& request) {
        root_.ranks.collect_ranks(request, [this, link](const wire::RankStatusT& status) {
          links_.send_frame(link, make_frame(status));
        });
      });
  requests_.add_handler<wire::ListJobs>(
      [this](LinkId link, const wire::ListJobs&) { queries_.send_job_list(link); });
  requests_.add_handler<wire::EnsembleSizesRequest>(
      [this](LinkId link, const wire::EnsembleSizesRequest&) {
        links_.send_after_quorum(link, make_frame(load_ensemble_sizes(root_.control_tree.records)));
      });
  requests_.add_handler<wire::LogRequestT>([this](LinkId link, const wire::LogRequestT& request) {
    ports_.read_event_log(request, [this, link](const std::string& content) {
      links_.send_event_log(link, content);
    });
  });
  requests_.add_handler<wire::DrainNodesT>([this](LinkId, const wire::DrainNodesT& request) {
    const IndexSet& dead_nodes = root_.control_tree.mesh.get_view().dead_nodes;
    queue_.set_nodes_drained(IndexSet::from_wire(request.nodes) - dead_nodes, request.is_drained);
  });
  stopper_.add_handlers(requests_);
  queue_writers_.add_handlers(requests_);
}

void ClientService::add_join_handlers() {
  requests_.add_handler<wire::TreeOptionsRequest>(
      [this](LinkId link, const wire::TreeOptionsRequest&) {
        links_.send_frame(link, make_frame(ports_.tree_options));
      });
  requests_.add_handler<wire::AddNodesT>([this](LinkId link, const wire::AddNodesT& request) {
    if (stopper_.is_stopping()) {
      links_.send_frame(link, make_frame(wire::JoinRefusedT{.reason = kStopReason}));
    } else {
      nodes_.get_joins().add_request(link, request);
    }
  });
}

void ClientService::greet_client(LinkId link, const wire::ClientHelloT& hello) {
  const bool has_other_version = hello.version != get_version();
  if (hello.version.empty() && refusal_timer_.is_pending()) {
    close_link(link, "it has another version");
    return;
  }
  release_queue();
  links_.get_client(link).has_other_version = has_other_version;
  links_.get_client(link).knows_stable_protocol = hello.knows_stable_protocol;
  links_.send_frame(link, has_other_version ? nodes_.make_description_frame(/*is_compact=*/false)
                                            : nodes_.get_description_frame());
}

void ClientService::confirm_requests(LinkId link, const wire::CommitRequestT& request) {
  const auto send_answer = [this, link, request](bool is_stored) {
    if (!links_.get_clients().contains(link)) return;
    links_.send_frame(link,
                      make_frame(wire::RequestsCommittedT{.request_count = request.request_count,
                                                          .has_unstored_jobs = !is_stored}));
    ClientState& client = links_.get_client(link);
    // An eviction before its first job would cancel the submission's reservation.
    const auto* submission = queue_.get_ledger().find_submission(client.submission_id);
    client.is_waiting =
        !request.has_more && (submission == nullptr || !submission->job_ids.empty());
    eviction_timer_.start_unless_pending({}, [this] { evict_surplus_clients(); });
  };
  // The last answer covers a detached submission's earlier jobs too.
  const bool needs_store = sessions_.has_detached_session(links_.get_client(link).submission_id) &&
                           request.request_count != 0 && !request.has_more;
  const auto confirm = [this, send_answer, needs_store] {
    needs_store ? queue_.get_recorder().run_after_attempt(send_answer) : send_answer(true);
  };
  // The commit must cover the throttled aborts.
  if (request.has_more || links_.get_client(link).abort_count > kMaxUnthrottledAbortCount) {
    queue_.get_throttle().run_task([this, confirm] { links_.run_after_quorum(confirm); });
  } else {
    links_.run_after_quorum(confirm);
  }
}

void ClientService::accept_clients() {
  transport_.set_handler(this);
  // The first root has term 0. A successor may have clients before it has any job.
  if (root_.control_tree.mesh.get_view().get_term() != 0) stopper_.expect_returning_clients();
  const bool is_held = root_.control_tree.records.find_record(kHoldKey) != nullptr;
  if (!stopper_.resume_recorded_stop() && !is_held) queue_.start_admission();
  send_heartbeats();
}

void ClientService::release_queue() {
  if (stopper_.is_stopping() || root_.control_tree.records.find_record(kHoldKey) == nullptr) return;
  root_.control_tree.records.erase_record(kHoldKey);
  queue_.start_recording();
  queue_.start_admission();
}

void ClientService::on_frame(LinkId link, const Frame& frame) {
  ClientState& client = links_.get_clients()[link];
  if (client.is_evicted) return;
  if (std::exchange(client.unanswered_heartbeat_count, 0) > 1) {
    sessions_.erase_absence(client.submission_id);
  }
  if (client.has_other_version && !(client.knows_stable_protocol && is_stable_request(frame))) {
    // Before 0.3.0 only `run` compared versions. The other commands reconnect as long as their
    // ClientHello is answered.
    refusal_timer_.start(client_timing::kSessionTimeout, [] {});
    close_link(link, "it has another version");
  } else if (!requests_.dispatch_frame(link, frame)) {
    close_link(link, "malformed request");
  }
}

void ClientService::close_link(LinkId link, const std::string& detail) {
  transport_.close_link(link);
  on_link_closed(link, CloseReason::kReset, detail);
}

void ClientService::on_link_closed(LinkId link, CloseReason reason, const std::string& detail) {
  auto entry = links_.get_clients().extract(link);
  if (!entry) return;
  nodes_.get_joins().remove_request(link);
  queue_writers_.remove_link(link);
  ClientState& client = entry.mapped();
  queries_.remove_watcher(link, client);
  const SubmissionId submission_id = client.submission_id;
  Duration timeout = client_timing::kReconnectTimeout;
  if (reason == CloseReason::kUnreachable) {
    // With dropped packets, the link closes late.
    const Duration silence = client.unanswered_heartbeat_count * client_timing::kHeartbeatInterval;
    timeout = std::clamp<Duration>(client_timing::kUnreachableTimeout - silence, timeout,
                                   client_timing::kSearchTimeout);
  }
  sessions_.unlink_session(client, timeout / client_timing::kHeartbeatInterval, detail);
  if (reason == CloseReason::kRefused && sessions_.has_session(submission_id)) {
    sessions_.end_session(submission_id);
  }
  if (client.pending_log_receipt_count != 0) stopper_.check_log_receipts();
}

void ClientService::send_heartbeats() {
  const Frame heartbeat = make_frame(wire::RootHeartbeatT{});
  for (auto entry = links_.get_clients().begin(); entry != links_.get_clients().end();) {
    auto& [link, client] = *entry++;
    if (client.is_evicted && client.unanswered_heartbeat_count != 0) {
      close_link(LinkId{link}, "it was told to poll");
    } else if (client.unanswered_heartbeat_count < kMaxUnansweredHeartbeatCount) {
      ++client.unanswered_heartbeat_count;
      transport_.send_frame(link, heartbeat);
    }
  }
  sessions_.check_sessions();
  heartbeat_timer_.start(client_timing::kHeartbeatInterval, [this] { send_heartbeats(); });
}

void ClientService::route_job_frame(SubmissionId submission_id, JobId job_id, const Frame& frame) {
  sessions_.send_job_frame(submission_id, frame);
  if (frame.type != kFrameType<wire::JobFinished>) return;
  queries_.send_result(job_id, frame);
  stopper_.stop_tree_if_idle();
}

void ClientService::evict_surplus_clients() {
  if (links_.get_clients().size() <= ports_.max_link_count || stopper_.is_drained()) return;
  size_t link_count = 0;
  std::set<std::pair<uint64_t, LinkId>, std::greater<>> candidates;
  for (const auto& [link, client] : links_.get_clients()) {
    if (client.is_waiting && !client.is_evicted) ++link_count;
    if (const auto order = sessions_.find_waiting_order(client)) candidates.emplace(*order, link);
  }
  for (const auto& [order, link] : candidates) {
    if (link_count-- <= ports_.max_link_count) return;
    ClientState& client = links_.get_client(link);
    client.is_evicted = true;
    client.unanswered_heartbeat_count = 0;
    sessions_.unlink_session(client,
                             client_timing::kSearchTimeout / client_timing::kHeartbeatInterval,
                             "it stopped polling");
    links_.send_frame(link, make_frame(wire::ReconnectLaterT{}));
    stopper_.expect_returning_clients();
  }
}

}  // namespace banyan
