#include "core/admission/tree_stopper.hpp"

#include <csignal>

#include "core/admission/client_timing.hpp"
#include "wire/client_relay_generated.h"
#include "wire/queue_store_generated.h"

namespace banyan {
namespace {

constexpr const char* kStopKey = "stop";
// The last request of a `banyan stop`. A stop for a signal has none.
constexpr const char* kRequestKey = "stop_request";
// Longer than one outage.
constexpr std::chrono::seconds kLogReceiptTimeout{5};
constexpr std::chrono::milliseconds kHandoverInterval{500};
// Of kHandoverInterval, until a client of another release gets a refusal.
constexpr uint32_t kMaxFailedStoreCheckCount = 20;

}  // namespace

void TreeStopper::add_handlers(Dispatcher<LinkId>& requests) {
  requests.add_handler<wire::StopRequest>([this](LinkId link, const wire::StopRequest& request) {
    links_.get_client(link).has_requested_stop = true;
    if (request.keeps_queue() && is_stopping_ && !keeps_queue_) {
      links_.send_frame(link,
                        make_frame(wire::SubmissionRefusedT{
                            .reason = "another banyan stop is already ending the queued jobs"}));
      return;
    }
    links_.get_client(link).awaits_stored_queue = request.keeps_queue();
    root_.control_tree.records.set_record(
        kRequestKey, make_frame(wire::StopRequestT{.keeps_queue = request.keeps_queue()}));
    stop_tree(request.keeps_queue() ? "banyan stop --keep-queue" : "banyan stop",
              request.keeps_queue());
    if (links_.get_client(link).has_other_version) return;
    links_.send_frame(link, make_frame(wire::StopAcceptedT{.keeps_queue = keeps_queue_}));
  });
  requests.add_handler<wire::LogReceipt>([this](LinkId link, const wire::LogReceipt&) {
    uint32_t& pending_count = links_.get_client(link).pending_log_receipt_count;
    if (pending_count == 0) return;
    --pending_count;
    has_log_receipt_ = true;
    if (stop_timer_.is_pending()) stop_timer_.start({}, [this] { stop_daemons_once_saved(); });
    check_log_receipts();
  });
}

bool TreeStopper::resume_recorded_stop() {
  const Frame* stop = root_.control_tree.records.find_record(kStopKey);
  if (stop == nullptr) return false;
  keeps_queue_ = get_header<wire::StopRequest>(*stop)->keeps_queue();
  start_stopping();
  return true;
}

void TreeStopper::stop_tree(std::string_view cause, bool keeps_queue) {
  if (is_stopping_) return;
  keeps_queue_ = keeps_queue;
  root_.control_tree.records.set_record(kStopKey,
                                        make_frame(wire::StopRequestT{.keeps_queue = keeps_queue}));
  queue_.get_decision_log().log_event({.type = "tree_stopping", .message = std::string(cause)});
  start_stopping();
}

void TreeStopper::start_stopping() {
  is_stopping_ = true;
  queue_.stop_admission();
  for (const JobId job_id : queue_.get_unfinished_jobs()) {
    sessions_.record_kill(/*requester=*/0, job_id);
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

void TreeStopper::expect_returning_clients() {
  return_timer_.start(client_timing::kReturnTimeout, [this] { stop_tree_if_idle(); });
}

bool TreeStopper::is_drained() const {
  return is_stopping_ &&
         (keeps_queue_ ? queue_.has_only_waiting_detached_jobs() : queue_.is_idle());
}

void TreeStopper::stop_tree_if_idle() {
  if (!is_drained() || return_timer_.is_pending()) return;
  // The throttle may have the results of jobs that have left the queue.
  queue_.get_throttle().run_task(
      [this] { links_.run_after_commit([this] { store_final_queue(); }); });
}

void TreeStopper::store_final_queue() {
  if (!std::exchange(is_storing_final_queue_, true)) queue_.get_recorder().request_snapshot();
  stop_timer_.start({}, [this] { stop_daemons_once_saved(); });
}

const wire::StopRequest* TreeStopper::find_request() const {
  const Frame* record = root_.control_tree.records.find_record(kRequestKey);
  return record == nullptr ? nullptr : get_header<wire::StopRequest>(*record);
}

// A plain stop gives up a queue that nobody has been able to store.
void TreeStopper::stop_daemons_once_saved() {
  queue_.get_recorder().run_after_attempt([this](bool is_stored) {
    const wire::StopRequest* request = find_request();
    const bool needs_store = request != nullptr && request->keeps_queue();
    if (!is_stored && needs_store) {
      report_unstored_queue();
      return;
    }
    for (auto& [link, client] : links_.get_clients()) {
      if (is_stored || !std::exchange(client.awaits_stored_queue, false)) continue;
      links_.send_frame(link, make_frame(wire::SubmissionRefusedT{
                                  .reason = "another banyan stop has ended the tree, although its "
                                            "queue could not be stored"}));
    }
    stop_daemons_once_logged();
  });
}

// `banyan stop --keep-queue` then offers to write the store. The tree remains until a write
// succeeds.
void TreeStopper::report_unstored_queue() {
  for (auto& [link, client] : links_.get_clients()) {
    if (!client.awaits_stored_queue) continue;
    const uint32_t check_count = client.failed_store_check_count++;
    if (!client.has_other_version && check_count == 0) {
      links_.send_frame(link, make_frame(wire::QueueStoreStateT{.is_stored = false}));
    } else if (client.has_other_version && check_count == kMaxFailedStoreCheckCount) {
      const std::string reason =
          fmt::format("the tree cannot store its queue, and remains until it can: {}",
                      queue_.get_recorder().describe_failure());
      links_.send_frame(link, make_frame(wire::SubmissionRefusedT{.reason = reason}));
    }
  }
  stop_timer_.start(kHandoverInterval, [this] { stop_daemons_once_saved(); });
}

// This process has the last copy of the unwritten events. If `banyan stop` is killed before it has
// saved them, the tree remains until the log is writable or another `banyan stop` takes them.
void TreeStopper::stop_daemons_once_logged() {
  const std::string lines = ports_.get_unwritten_events ? ports_.get_unwritten_events() : "";
  if (lines.empty() || find_request() == nullptr || has_log_receipt_) {
    root_.shutdown.stop_subtree();
    return;
  }
  for (auto& [link, client] : links_.get_clients()) {
    if (!client.has_requested_stop || client.pending_log_receipt_count != 0) continue;
    ++client.pending_log_receipt_count;
    links_.send_event_log(link, lines);
  }
  stop_timer_.start(kHandoverInterval, [this] { stop_daemons_once_saved(); });
}

void TreeStopper::send_unwritten_events(std::function<void()> task) {
  const std::string lines = ports_.get_unwritten_events ? ports_.get_unwritten_events() : "";
  for (auto& [link, client] : links_.get_clients()) {
    if (lines.empty() || !client.has_requested_stop) continue;
    ++client.pending_log_receipt_count;
    links_.send_event_log(link, lines);
  }
  log_receipt_tasks_.push_back(std::move(task));
  check_log_receipts();
}

void TreeStopper::check_log_receipts() {
  if (std::ranges::any_of(links_.get_clients(), [](const auto& entry) {
        return entry.second.pending_log_receipt_count != 0;
      })) {
    log_receipt_timer_.start_unless_pending(kLogReceiptTimeout, [this] {
      for (auto& [link, client] : links_.get_clients()) client.pending_log_receipt_count = 0;
      check_log_receipts();
    });
    return;
  }
  log_receipt_timer_.cancel();
  for (const auto& task : std::exchange(log_receipt_tasks_, {})) task();
}

void TreeStopper::report_tree_stopped() {
  const Frame frame = root_.shutdown.has_timed_out() ? make_frame(wire::TreeStoppingT{})
                                                     : make_frame(wire::TreeStoppedT{});
  for (const auto& [link, client] : links_.get_clients()) links_.send_frame(link, frame);
}

}  // namespace banyan
