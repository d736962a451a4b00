#include "core/admission/client_sessions.hpp"

#include <fmt/format.h>
#include <csignal>

#include "core/admission/client_timing.hpp"
#include "core/admission/ensemble_sizes.hpp"

namespace banyan {
namespace {

using client_timing::kHeartbeatInterval;

// A killed job's output is discarded once its launcher has consumed none for this many heartbeats.
constexpr uint32_t kMaxStallCount = 2;
// An absence of this many heartbeats gets a record, whose age tells a new root how long it has
// lasted. Launchers that only poll or follow a failover are back sooner.
constexpr uint32_t kRecordedAbsenceCount = client_timing::kReturnTimeout / kHeartbeatInterval + 1;

std::string get_absence_key(SubmissionId id) { return fmt::format("absence/{}", id); }

}  // namespace

// An absent launcher may have become reachable while there was no root, so its deadline is later by
// kReconnectTimeout. It is the same for every new root.
void ClientSessions::restore_session(SubmissionId submission_id) {
  const RecordStore& records = root_.control_tree.records;
  const std::string key = get_absence_key(submission_id);
  Duration timeout = client_timing::kSearchTimeout;
  if (records.find_record(key) != nullptr) {
    const Duration absence = client_timing::kReturnTimeout + records.get_age(key);
    timeout = std::clamp<Duration>(
        client_timing::kUnreachableTimeout + client_timing::kReconnectTimeout - absence, Duration(),
        timeout);
  }
  sessions_[submission_id] = {
      .max_absence_count = static_cast<uint32_t>(timeout / kHeartbeatInterval),
      .absence_cause = "it did not connect to the new root"};
}

// In heartbeats. A link to an unreachable host stays open for 8 s or more.
uint32_t ClientSessions::get_silence_count(const Session& session) const {
  return session.link == 0 ? session.absence_count
                           : links_.get_client(session.link).unanswered_heartbeat_count;
}

void ClientSessions::save_absence(SubmissionId submission_id) {
  if (!root_.control_tree.mesh.get_node_table().is_resident()) return;
  queue_.get_throttle().run_task([this, submission_id] {
    const auto session = sessions_.find(submission_id);
    const auto* submission = queue_.get_ledger().find_submission(submission_id);
    RecordStore& records = root_.control_tree.records;
    const std::string key = get_absence_key(submission_id);
    if (session == sessions_.end() || session->second.is_detached ||
        get_silence_count(session->second) < kRecordedAbsenceCount || submission == nullptr ||
        submission->unfinished_count == 0 || records.find_record(key) != nullptr) {
      return;
    }
    records.set_record(key, make_frame(wire::ClientHeartbeatT{}));  // only its age is read
  });
}

void ClientSessions::erase_absence(SubmissionId submission_id) {
  root_.control_tree.records.erase_record(get_absence_key(submission_id));
}

void ClientSessions::open_session(LinkId link, const wire::SubmitOptionsT& options) {
  const SubmissionId submission_id = options.submission_id;
  if (submission_id == 0 || links_.get_client(link).submission_id != 0) return;
  if (const auto entry = sessions_.find(submission_id);
      entry != sessions_.end() && entry->second.link != 0) {
    close_link_(entry->second.link, "it has reconnected");
  }
  const bool is_new = queue_.get_ledger().find_submission(submission_id) == nullptr;
  if (auto refusal = queue_.open_submission(options)) {
    links_.send_after_quorum(link,
                             make_frame(wire::SubmissionRefusedT{.reason = std::move(*refusal)}));
    return;
  }
  if (is_new && options.ensemble_size.rank_count() != 0) {
    save_ensemble_size(root_.control_tree.records, options.ensemble_size);
  }
  links_.get_client(link).submission_id = submission_id;
  Session& session = sessions_[submission_id];
  session.is_detached = options.is_detached;
  session.link = link;
  erase_absence(submission_id);
  resume_jobs(link, submission_id);
  queue_.schedule_admission();
}

// Repeats what an earlier link may have lost.
void ClientSessions::resume_jobs(LinkId link, SubmissionId submission_id) {
  for (const JobId job_id : queue_.get_ledger().find_submission(submission_id)->job_ids) {
    const wire::JobEntryT& job = *queue_.get_ledger().find_job(job_id);
    if (!job.spec) links_.send_after_commit(link, make_frame(*job.result));
    const auto run_id = queue_.find_run_id(job_id);
    if (!run_id) continue;
    root_.jobs.get_output_control().resend_output(*run_id);
    root_.jobs.get_launcher_reporter().report_failure(*run_id);
    if (root_.jobs.is_running(*run_id)) {
      root_.jobs.get_launcher_reporter().report_phase(*run_id, wire::Phase::Started);
    }
  }
}

void ClientSessions::submit_job(LinkId link, const wire::JobSpecT& spec) {
  const SubmissionId submission_id = links_.get_client(link).submission_id;
  if (submission_id == 0) return;
  queue_.add_job(submission_id, spec);
  if (sessions_.at(submission_id).is_abandoned) {
    queue_.abort_job({.job_id = spec.job_id,
                      .exit_status = kLaunchFailureStatus,
                      .reason = "the launcher reconnected too late"});
  }
}

void ClientSessions::consume_output(LinkId link, const wire::OutputReceiptT& receipt) {
  ClientState& client = links_.get_client(link);
  if (client.submission_id == 0) return;
  client.consumed_output_count = receipt.frame_count;
  sessions_.at(client.submission_id).stall_count = 0;
  root_.jobs.get_output_control().acknowledge_output(receipt.positions);
}

bool ClientSessions::is_output_pending(SubmissionId submission_id) const {
  const auto entry = sessions_.find(submission_id);
  if (entry == sessions_.end() || entry->second.is_detached) return false;
  if (entry->second.link == 0) return true;
  const ClientState& client = links_.get_client(entry->second.link);
  return client.consumed_output_count < client.sent_output_count;
}

bool ClientSessions::can_start_job(SubmissionId submission_id) const {
  if (queue_.get_ledger().find_submission(submission_id)->get_options().is_detached) return true;
  const auto session = sessions_.find(submission_id);
  if (session == sessions_.end() || session->second.link == 0 || session->second.is_abandoned) {
    return false;
  }
  // A launcher with a running job needs its link.
  const auto needs_link = [this](const auto& entry) {
    return !entry.second.is_detached && queue_.has_running_job(entry.first);
  };
  return sessions_.size() <= ports_.max_link_count || needs_link(*session) ||
         std::cmp_less(std::ranges::count_if(sessions_, needs_link), ports_.max_link_count);
}

void ClientSessions::unlink_session(ClientState& client, uint32_t max_absence_count,
                                    const std::string& cause) {
  const auto entry = sessions_.find(std::exchange(client.submission_id, 0));
  if (entry == sessions_.end()) return;
  queue_.close_submission(entry->first);
  Session& session = entry->second;
  if (session.is_detached) {
    sessions_.erase(entry);
    return;
  }
  session.link = 0;
  session.absence_count = 0;
  session.max_absence_count = max_absence_count;
  session.absence_cause = cause;
}

void ClientSessions::abandon_jobs(SubmissionId submission_id) {
  Session& session = sessions_.at(submission_id);
  const JobLedger::Submission* submission = queue_.get_ledger().find_submission(submission_id);
  if (std::exchange(session.is_abandoned, true) || submission == nullptr) return;
  for (const JobId job_id : submission->job_ids) {
    queue_.discard_output(job_id, /*is_blocked=*/false);
    queue_.abort_job_throttled({.job_id = job_id,
                                .exit_status = kLaunchFailureStatus,
                                .reason = "the launcher was lost: " + session.absence_cause,
                                .signal_number = SIGKILL});
  }
}

void ClientSessions::end_session(SubmissionId submission_id) {
  abandon_jobs(submission_id);
  sessions_.erase(submission_id);
  erase_absence(submission_id);
  queue_.get_ledger().release_submission(submission_id);
}

// A launcher in a rank is stopped with that rank's job, and so is its relay, which would reconnect.
bool ClientSessions::is_launcher_stopped(SubmissionId submission_id) const {
  const JobLedger::Submission* submission = queue_.get_ledger().find_submission(submission_id);
  if (submission == nullptr) return false;
  for (const JobId job_id : submission->job_ids) {
    const auto& spec = queue_.get_ledger().find_job(job_id)->spec;
    if (spec) return root_.jobs.get_child_jobs().is_suspended(spec->parent_job_id);
  }
  return false;
}

void ClientSessions::check_sessions() {
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    const SubmissionId submission_id = entry->first;
    Session& session = (entry++)->second;
    session.stall_count = is_output_pending(submission_id) ? session.stall_count + 1 : 0;
    if (session.link != 0 && session.stall_count >= kMaxStallCount) {
      for (const JobId job_id : std::exchange(session.killed_jobs, {})) {
        queue_.discard_output(job_id, /*is_blocked=*/true);
      }
    }
    if (is_launcher_stopped(submission_id)) {
      session.absence_count = 0;
      session.max_absence_count = client_timing::kSearchTimeout / kHeartbeatInterval;
      continue;
    }
    if (get_silence_count(session) == kRecordedAbsenceCount) save_absence(submission_id);
    if (session.link != 0) continue;
    if (++session.absence_count > client_timing::kSessionTimeout / kHeartbeatInterval) {
      end_session(submission_id);
    } else if (session.absence_count > session.max_absence_count) {
      abandon_jobs(submission_id);
    }
  }
}

// nullopt if the client needs its link. The higher the order, the longer it will wait.
std::optional<uint64_t> ClientSessions::find_waiting_order(const ClientState& client) const {
  if (!client.is_waiting || client.is_evicted) return std::nullopt;
  if (client.submission_id == 0 || sessions_.at(client.submission_id).is_detached) {
    return UINT64_MAX;
  }
  if (queue_.has_running_job(client.submission_id)) return std::nullopt;
  const JobLedger::Submission* submission =
      queue_.get_ledger().find_submission(client.submission_id);
  if (submission == nullptr || submission->job_ids.empty()) return UINT64_MAX;
  return queue_.get_ledger().find_job(submission->job_ids.front())->order;
}

void ClientSessions::record_kill(SubmissionId requester, JobId job_id) {
  const wire::JobEntryT* job = queue_.get_ledger().find_job(job_id);
  if (job == nullptr) return;
  const auto session = sessions_.find(job->submission_id);
  if (session != sessions_.end() && requester != job->submission_id) {
    session->second.killed_jobs.insert(job_id);
  }
}

bool ClientSessions::has_detached_session(SubmissionId submission_id) const {
  const auto session = sessions_.find(submission_id);
  return session != sessions_.end() && session->second.is_detached;
}

void ClientSessions::send_job_frame(SubmissionId submission_id, const Frame& frame) {
  const bool is_result = frame.type == kFrameType<wire::JobFinished>;
  const auto session = sessions_.find(submission_id);
  if (session != sessions_.end() && session->second.link != 0) {
    const LinkId link = session->second.link;
    if (frame.type == kFrameType<wire::RankOutput>) ++links_.get_client(link).sent_output_count;
    if (is_result || session->second.is_detached) {
      links_.send_after_commit(link, frame);
    } else {
      // A slice would keep a receive buffer, with other jobs' output, for a stalled launcher.
      links_.send_frame(link, copy_frame(frame));
    }
  }
}

}  // namespace banyan
