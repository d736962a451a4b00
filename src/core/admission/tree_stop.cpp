// The part of ClientService that stops the tree. The daemons end only when nothing that exists only
// in the root's memory would end with them.
#include <csignal>

#include "core/admission/client_service.hpp"
#include "core/admission/client_timing.hpp"
#include "wire/client_relay_generated.h"

namespace banyan {
namespace {

// Longer than one outage.
constexpr std::chrono::seconds kLogReceiptTimeout{5};
constexpr std::chrono::milliseconds kHandoverInterval{500};

}  // namespace

void ClientService::stop_tree(std::string_view cause, bool keeps_queue) {
  if (is_stopping_) return;
  keeps_queue_ = keeps_queue;
  root_.control_tree.records.set_record(kStopKey,
                                        make_frame(wire::StopRequestT{.keeps_queue = keeps_queue}));
  queue_.get_decision_log().log_event({.type = "tree_stopping", .message = std::string(cause)});
  start_stopping();
}

void ClientService::start_stopping() {
  is_stopping_ = true;
  queue_.stop_admission();
  for (const JobId job_id : queue_.get_unfinished_jobs()) {
    record_kill(/*requester=*/0, job_id);
    JobLedger& ledger = queue_.get_ledger();
    const wire::AbortJobT request{
        .job_id = job_id, .exit_status = kSignalStatusBase + SIGTERM, .reason = kStopReason};
    if (keeps_queue_ &&
        ledger.find_submission(ledger.find_job(job_id)->submission_id)->get_options().is_detached) {
      queue_.interrupt_job(request);
    } else {
      queue_.abort_job_throttled(request);
    }
  }
  stop_tree_if_idle();
}

void ClientService::expect_returning_clients() {
  return_timer_.start(client_timing::kReturnTimeout, [this] { stop_tree_if_idle(); });
}

bool ClientService::is_drained() const {
  return is_stopping_ &&
         (keeps_queue_ ? queue_.has_only_waiting_detached_jobs() : queue_.is_idle());
}

void ClientService::stop_tree_if_idle() {
  if (!is_drained() || return_timer_.is_pending()) return;
  // The throttle may have the results of jobs that have left the queue.
  queue_.get_throttle().run_task([this] { run_after_commit([this] { store_final_queue(); }); });
}

void ClientService::store_final_queue() {
  if (!std::exchange(is_storing_final_queue_, true)) queue_.get_recorder().request_snapshot();
  stop_timer_.start({}, [this] { stop_daemons_once_saved(); });
}

void ClientService::stop_daemons_once_saved() {
  queue_.get_recorder().run_after_store([this](bool is_stored) {
    is_stored || !awaits_queue_receipt_ ? stop_daemons_once_logged() : hand_over_queue();
  });
}

// If `banyan stop --keep-queue` cannot store it either, the tree remains until it is repeated.
void ClientService::hand_over_queue() {
  for (auto& [link, client] : clients_) {
    if (!std::exchange(client.accepts_queue, false)) continue;
    const std::string records = queue_.get_recorder().encode_snapshot();
    for (size_t offset = 0; offset <= records.size(); offset += kAnswerPartBytes) {
      const auto part = std::string_view(records).substr(offset, kAnswerPartBytes);
      send_frame(link, make_frame(wire::QueueContentT{.is_last = part.size() < kAnswerPartBytes},
                                  Bytes::copy_from(as_byte_span(part))));
    }
  }
  stop_timer_.start(kHandoverInterval, [this] { stop_daemons_once_saved(); });
}

// This process has the last copy of the unwritten events. If `banyan stop` is killed before it has
// saved them, the tree remains until the log is writable or another `banyan stop` takes them.
void ClientService::stop_daemons_once_logged() {
  const std::string lines = ports_.get_unwritten_events ? ports_.get_unwritten_events() : "";
  if (lines.empty() || !has_stop_request_ || has_log_receipt_) {
    root_.shutdown.stop_subtree();
    return;
  }
  for (auto& [link, client] : clients_) {
    if (!client.has_requested_stop || client.pending_log_receipt_count != 0) continue;
    ++client.pending_log_receipt_count;
    send_event_log(link, lines);
  }
  stop_timer_.start(kHandoverInterval, [this] { stop_daemons_once_saved(); });
}

void ClientService::send_unwritten_events(std::function<void()> task) {
  const std::string lines = ports_.get_unwritten_events ? ports_.get_unwritten_events() : "";
  for (auto& [link, client] : clients_) {
    if (lines.empty() || !client.has_requested_stop) continue;
    ++client.pending_log_receipt_count;
    send_event_log(link, lines);
  }
  log_receipt_tasks_.push_back(std::move(task));
  check_log_receipts();
}

void ClientService::check_log_receipts() {
  if (std::ranges::any_of(clients_, [](const auto& entry) {
        return entry.second.pending_log_receipt_count != 0;
      })) {
    log_receipt_timer_.start_unless_pending(kLogReceiptTimeout, [this] {
      for (auto& [link, client] : clients_) client.pending_log_receipt_count = 0;
      check_log_receipts();
    });
    return;
  }
  log_receipt_timer_.cancel();
  for (const auto& task : std::exchange(log_receipt_tasks_, {})) task();
}

void ClientService::report_tree_stopped() {
  const Frame frame = root_.shutdown.has_timed_out() ? make_frame(wire::TreeStoppingT{})
                                                     : make_frame(wire::TreeStoppedT{});
  for (const auto& [link, client] : clients_) send_frame(link, frame);
}

}  // namespace banyan
