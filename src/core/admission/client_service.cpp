// The part of ClientService that handles links, and the requests that need no submission.
#include "core/admission/client_service.hpp"

#include <array>

#include "core/admission/client_timing.hpp"
#include "core/admission/ensemble_sizes.hpp"
#include "core/base/version.hpp"
#include "core/status/status_frames.hpp"
#include "wire/client_relay_generated.h"

namespace banyan {
namespace {

constexpr const char* kDescriptionKey = "description";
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
                              kFrameType<wire::StopRequest>,     kFrameType<wire::QueueReceipt>};
  return std::ranges::count(kTypes, frame.type) != 0;
}

wire::TreeDescriptionT load_description(const RecordStore& records) {
  const Frame* frame = records.find_record(kDescriptionKey);
  auto description = unpack_header<wire::TreeDescriptionT>(frame == nullptr ? Frame{} : *frame);
  if (!description) throw std::runtime_error("the root was lost before the tree had started");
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
      description_(load_description(root.control_tree.records)) {
  description_.root_host = ports_.root_host;
  description_.knows_stable_protocol = true;
  ports_.set_event_hosts(get_host_names());
  queue.attach_resident_tree(root, list_slot_counts());
  update_pool();
  // A restored run may start its ranks before accept_clients.
  if (root.control_tree.records.find_record(kHoldKey) == nullptr) queue.start_recording();
  for (const auto& [submission_id, submission] : queue.get_ledger().get_submissions()) {
    if (submission.get_options().is_detached ||
        (submission.entry.is_released && submission.unfinished_count == 0)) {
      continue;
    }
    restore_session(submission_id);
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
      description_(std::move(description)) {
  add_link_handlers();
  add_job_handlers();
  transport_.set_handler(this);
  send_heartbeats();
}

void ClientService::add_job_handlers() {
  requests_.add_handler<wire::SubmitOptionsT>([this](LinkId link,
                                                     const wire::SubmitOptionsT& options) {
    const bool is_new = queue_.get_ledger().find_submission(options.submission_id) == nullptr;
    if (is_new && is_stopping_) {
      send_after_commit(link, make_frame(wire::SubmissionRefusedT{.reason = kStopReason}));
    } else if (is_new && ports_.get_unwritten_event_bytes() > kMaxUnwrittenEventBytes) {
      send_after_commit(
          link, make_frame(wire::SubmissionRefusedT{
                    .reason = fmt::format(
                        "the root on {} cannot write its event log, and has over {} MiB of "
                        "events in memory; make the log writable, or stop the tree to save them",
                        ports_.root_host, kMaxUnwrittenEventBytes >> 20)}));
    } else {
      open_session(link, options);
    }
  });
  requests_.add_handler<wire::JobSpecT>([this](LinkId link, const wire::JobSpecT& spec) {
    submit_job(link, spec);
    const auto session = sessions_.find(clients_.at(link).submission_id);
    if (!is_stopping_ ||
        (keeps_queue_ && session != sessions_.end() && session->second.is_detached)) {
      return;
    }
    queue_.abort_job(
        {.job_id = spec.job_id, .exit_status = kLaunchFailureStatus, .reason = kStopReason});
  });
  requests_.add_handler<wire::OutputReceiptT>(
      std::bind_front(&ClientService::consume_output, this));
  requests_.add_handler<wire::WatchJob>(
      [this](LinkId link, const wire::WatchJob& request) { watch_job(link, request.job_id()); });
  requests_.add_handler<wire::JobQueryT>(std::bind_front(&ClientService::send_job_states, this));
  requests_.add_handler<wire::ReleaseResultsT>(
      [this](LinkId, const wire::ReleaseResultsT& request) {
        for (const JobId job_id : request.job_ids) queue_.get_ledger().release_result(job_id);
      });
  requests_.add_handler<wire::AbortJobT>([this](LinkId link, const wire::AbortJobT& request) {
    record_kill(clients_.at(link).submission_id, request.job_id);
    if (++clients_.at(link).abort_count > kMaxUnthrottledAbortCount) {
      queue_.abort_job_throttled(request);
    } else {
      queue_.abort_job(request);
    }
  });
  requests_.add_handler<wire::SignalJobT>([this](LinkId link, const wire::SignalJobT& request) {
    if (!queue_.signal_job(request) && clients_.at(link).submission_id == 0) {
      send_after_quorum(link, make_frame(wire::UnknownJobT{.job_id = request.job_id}));
    }
  });
  requests_.add_handler<wire::SuspendSubmission>(
      [this](LinkId link, const wire::SuspendSubmission& request) {
        queue_.set_submission_suspended(clients_.at(link).submission_id, request.is_suspended());
      });
  requests_.add_handler<wire::RankInput>(
      [this](LinkId, const wire::RankInput& input, const Frame& frame) {
        queue_.send_input(input.job_id(), frame);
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
      for (const Frame& part : make_status_frames(status)) send_frame(link, part);
    });
  });
  requests_.add_handler<wire::RankStatusRequestT>(
      [this](LinkId link, const wire::RankStatusRequestT& request) {
        root_.ranks.collect_ranks(request, [this, link](const wire::RankStatusT& status) {
          send_frame(link, make_frame(status));
        });
      });
  requests_.add_handler<wire::ListJobs>(
      [this](LinkId link, const wire::ListJobs&) { send_job_list(link); });
  requests_.add_handler<wire::EnsembleSizesRequest>(
      [this](LinkId link, const wire::EnsembleSizesRequest&) {
        send_after_quorum(link, make_frame(load_ensemble_sizes(root_.control_tree.records)));
      });
  requests_.add_handler<wire::LogRequestT>([this](LinkId link, const wire::LogRequestT& request) {
    ports_.read_event_log(
        request, [this, link](const std::string& content) { send_event_log(link, content); });
  });
  requests_.add_handler<wire::DrainNodesT>([this](LinkId, const wire::DrainNodesT& request) {
    const IndexSet& dead_nodes = root_.control_tree.mesh.get_view().dead_nodes;
    queue_.set_nodes_drained(IndexSet::from_wire(request.nodes) - dead_nodes, request.is_drained);
  });
  requests_.add_handler<wire::StopRequest>([this](LinkId link, const wire::StopRequest& request) {
    clients_.at(link).has_requested_stop = true;
    clients_.at(link).accepts_queue = request.keeps_queue();
    has_stop_request_ = true;
    if (request.keeps_queue() && is_stopping_ && !keeps_queue_) {
      send_frame(link, make_frame(wire::SubmissionRefusedT{
                           .reason = "another banyan stop is already ending the queued jobs"}));
      return;
    }
    // A plain stop gives up the queue that nobody has been able to store.
    if (!request.keeps_queue()) awaits_queue_receipt_ = false;
    stop_tree(request.keeps_queue() ? "banyan stop --keep-queue" : "banyan stop",
              request.keeps_queue());
    if (request.keeps_queue()) awaits_queue_receipt_ = true;
  });
  requests_.add_handler<wire::QueueReceipt>([this](LinkId, const wire::QueueReceipt&) {
    awaits_queue_receipt_ = false;
    if (stop_timer_.is_pending()) stop_timer_.start({}, [this] { stop_daemons_once_saved(); });
  });
  requests_.add_handler<wire::LogReceipt>([this](LinkId link, const wire::LogReceipt&) {
    uint32_t& pending_count = clients_.at(link).pending_log_receipt_count;
    if (pending_count == 0) return;
    --pending_count;
    has_log_receipt_ = true;
    if (stop_timer_.is_pending()) stop_timer_.start({}, [this] { stop_daemons_once_saved(); });
    check_log_receipts();
  });
}

void ClientService::greet_client(LinkId link, const wire::ClientHelloT& hello) {
  const bool has_other_version = hello.version != get_version();
  if (hello.version.empty() && refusal_timer_.is_pending()) {
    close_link(link, "it has another version");
    return;
  }
  release_queue();
  clients_.at(link).has_other_version = has_other_version;
  clients_.at(link).knows_stable_protocol = hello.knows_stable_protocol;
  send_frame(link, has_other_version ? make_description_frame(/*is_compact=*/false)
                                     : get_description_frame());
}

void ClientService::confirm_requests(LinkId link, const wire::CommitRequestT& request) {
  const auto send_answer = [this, link, request,
                            last_order = queue_.get_ledger().get_last_order()](bool is_stored) {
    if (!clients_.contains(link)) return;
    send_frame(link, make_frame(wire::RequestsCommittedT{.request_count = request.request_count,
                                                         .has_unstored_jobs = !is_stored,
                                                         .last_order = last_order}));
    Client& client = clients_.at(link);
    // A dismissal before its first job would cancel the submission's reservation.
    const auto* submission = queue_.get_ledger().find_submission(client.submission_id);
    client.is_waiting =
        !request.has_more && (submission == nullptr || !submission->job_ids.empty());
    dismissal_timer_.start_unless_pending({}, [this] { dismiss_surplus_clients(); });
  };
  // The last answer covers a detached submission's earlier jobs too.
  const auto session = sessions_.find(clients_.at(link).submission_id);
  const bool needs_store = session != sessions_.end() && session->second.is_detached &&
                           request.request_count != 0 && !request.has_more;
  const auto confirm = [this, send_answer, needs_store] {
    needs_store ? queue_.get_recorder().run_after_store(send_answer) : send_answer(true);
  };
  // The commit must cover the throttled aborts.
  if (request.has_more || clients_.at(link).abort_count > kMaxUnthrottledAbortCount) {
    queue_.get_throttle().run_task([this, confirm] { run_after_quorum(confirm); });
  } else {
    run_after_quorum(confirm);
  }
}

void ClientService::accept_clients() {
  transport_.set_handler(this);
  // The first root has term 0. A successor may have clients before it has any job.
  if (root_.control_tree.mesh.get_view().get_term() != 0) expect_returning_clients();
  const RecordStore& records = root_.control_tree.records;
  const bool is_held = records.find_record(kHoldKey) != nullptr;
  if (const Frame* stop = records.find_record(kStopKey)) {
    keeps_queue_ = get_header<wire::StopRequest>(*stop)->keeps_queue();
    start_stopping();
  } else if (!is_held) {
    queue_.start_admission();
  }
  send_heartbeats();
}

void ClientService::release_queue() {
  if (is_stopping_ || root_.control_tree.records.find_record(kHoldKey) == nullptr) return;
  root_.control_tree.records.erase_record(kHoldKey);
  queue_.start_recording();
  queue_.start_admission();
}

void ClientService::on_frame(LinkId link, const Frame& frame) {
  Client& client = clients_[link];
  if (client.is_dismissed) return;
  if (std::exchange(client.unanswered_heartbeat_count, 0) > 1) erase_absence(client.submission_id);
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
  auto entry = clients_.extract(link);
  if (!entry) return;
  joins_.remove_request(link);
  Client& client = entry.mapped();
  for (const JobId job_id : client.watched_jobs) {
    const auto watchers = watchers_.find(job_id);
    if (watchers == watchers_.end()) continue;
    watchers->second.erase(link);
    if (watchers->second.empty()) watchers_.erase(watchers);
  }
  const SubmissionId submission_id = client.submission_id;
  const auto timeout = reason == CloseReason::kUnreachable ? client_timing::kSearchTimeout
                                                           : client_timing::kReconnectTimeout;
  unlink_session(client, timeout / client_timing::kHeartbeatInterval, detail);
  if (reason == CloseReason::kRefused && sessions_.contains(submission_id)) {
    end_session(submission_id);
  }
  if (client.pending_log_receipt_count != 0) check_log_receipts();
}

void ClientService::send_frame(LinkId link, const Frame& frame) {
  if (clients_.contains(link)) transport_.send_frame(link, frame);
}

// A client must not learn of a submission, start or result that the next root would not know of,
// or that the event log would lack after the tree's death.
void ClientService::run_after_commit(std::function<void()> task) {
  root_.control_tree.announcer.run_after_commit(
      [this, task = std::move(task)] { queue_.get_decision_log().run_after_write(task); });
}

// For an answer that would be wrong if another root had replaced this one.
void ClientService::run_after_quorum(std::function<void()> task) {
  root_.control_tree.announcer.run_after_quorum(
      [this, task = std::move(task)] { queue_.get_decision_log().run_after_write(task); });
}

void ClientService::send_after_commit(LinkId link, const Frame& frame) {
  run_after_commit([this, link, frame] { send_frame(link, frame); });
}

void ClientService::send_after_quorum(LinkId link, const Frame& frame) {
  run_after_quorum([this, link, frame] { send_frame(link, frame); });
}

void ClientService::send_heartbeats() {
  const Frame heartbeat = make_frame(wire::RootHeartbeatT{});
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    auto& [link, client] = *entry++;
    if (client.is_dismissed && client.unanswered_heartbeat_count != 0) {
      close_link(LinkId{link}, "it was told to poll");
    } else if (client.unanswered_heartbeat_count < kMaxUnansweredHeartbeatCount) {
      ++client.unanswered_heartbeat_count;
      transport_.send_frame(link, heartbeat);
    }
  }
  check_sessions();
  heartbeat_timer_.start(client_timing::kHeartbeatInterval, [this] { send_heartbeats(); });
}

void ClientService::route_job_frame(SubmissionId submission_id, JobId job_id, const Frame& frame) {
  const bool is_result = frame.type == kFrameType<wire::JobFinished>;
  const auto session = sessions_.find(submission_id);
  if (session != sessions_.end() && session->second.link != 0) {
    const LinkId link = session->second.link;
    if (frame.type == kFrameType<wire::RankOutput>) ++clients_.at(link).sent_output_count;
    if (is_result || session->second.is_detached) {
      send_after_commit(link, frame);
    } else {
      // A slice would keep a receive buffer, with other jobs' output, for a stalled launcher.
      send_frame(link, copy_frame(frame));
    }
  }
  if (!is_result) return;
  if (const auto watchers = watchers_.extract(job_id)) {
    for (const LinkId link : watchers.mapped()) send_after_commit(link, frame);
  }
  stop_tree_if_idle();
}

// A submitter that has not reconnected yet has no open submission.
bool ClientService::may_receive_detached_jobs() const {
  return queue_.expects_detached_jobs() || return_timer_.is_pending();
}

void ClientService::send_job_states(LinkId link, const wire::JobQueryT& query) {
  wire::JobStatesT states{.may_be_submitted = may_receive_detached_jobs()};
  for (const JobId job_id : query.job_ids) {
    const wire::JobEntryT* job = queue_.get_ledger().find_job(queue_.resolve_run_id(job_id));
    if (job == nullptr) {
      states.unknown_job_ids.push_back(job_id);
    } else if (!job->spec && job->result->exit_status == 0) {
      states.successful_job_ids.push_back(job_id);
    }
  }
  const Frame frame = make_frame(states);
  states.unknown_job_ids.empty() ? send_after_commit(link, frame) : send_after_quorum(link, frame);
}

void ClientService::watch_job(LinkId link, JobId job_id) {
  const wire::JobEntryT* job = queue_.get_ledger().find_job(job_id);
  if (job == nullptr) {
    const bool may_be_submitted = may_receive_detached_jobs();
    send_after_quorum(link, make_frame(wire::UnknownJobT{.job_id = job_id,
                                                         .may_be_submitted = may_be_submitted}));
  } else if (job->spec) {
    watchers_[job_id].insert(link);
    clients_.at(link).watched_jobs.insert(job_id);
  } else {
    send_after_commit(link, make_frame(*job->result));
  }
}

void ClientService::send_job_list(LinkId link) {
  std::map<uint64_t, const wire::JobEntryT*> jobs_by_order;
  for (const auto& [job_id, job] : queue_.get_ledger().get_jobs()) jobs_by_order[job.order] = &job;
  wire::JobListT list;
  size_t size_bytes = 0;
  for (const auto& [order, job] : jobs_by_order) {
    list.jobs.push_back(queue_.summarize_job(*job));
    size_bytes += get_encoded_size(make_frame(*list.jobs.back()));
    if (size_bytes >= kAnswerPartBytes) {
      size_bytes = 0;
      send_after_quorum(link, make_frame(std::exchange(list, {})));
    }
  }
  list.is_last = true;
  send_after_quorum(link, make_frame(list));
}

void ClientService::send_event_log(LinkId link, std::string_view content) {
  for (size_t offset = 0; offset <= content.size(); offset += kAnswerPartBytes) {
    const std::string_view part = content.substr(offset, kAnswerPartBytes);
    send_frame(link, make_frame(wire::LogContentT{.is_last = part.size() < kAnswerPartBytes},
                                Bytes::copy_from(as_byte_span(part))));
  }
}

void ClientService::record_kill(SubmissionId requester, JobId job_id) {
  const wire::JobEntryT* job = queue_.get_ledger().find_job(job_id);
  if (job == nullptr) return;
  const auto session = sessions_.find(job->submission_id);
  if (session != sessions_.end() && requester != job->submission_id) {
    session->second.killed_jobs.insert(job_id);
  }
}

}  // namespace banyan
