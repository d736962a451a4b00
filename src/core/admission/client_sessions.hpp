// Follows each submitter across links and roots.
#pragma once

#include "core/admission/client_links.hpp"
#include "core/admission/client_ports.hpp"

namespace banyan {

class ClientSessions {
 public:
  ClientSessions(Root& root, JobQueue& queue, const ClientPorts& ports, ClientLinks& links,
                 std::function<void(LinkId, const std::string& detail)> close_link)
      : root_(root),
        queue_(queue),
        ports_(ports),
        links_(links),
        close_link_(std::move(close_link)) {}

  void restore_session(SubmissionId submission_id);
  void erase_absence(SubmissionId submission_id);
  void open_session(LinkId link, const wire::SubmitOptionsT& options);
  void submit_job(LinkId link, const wire::JobSpecT& spec);
  void consume_output(LinkId link, const wire::OutputReceiptT& receipt);
  bool is_output_pending(SubmissionId submission_id) const;
  bool can_start_job(SubmissionId submission_id) const;
  void unlink_session(ClientState& client, uint32_t max_absence_count, const std::string& cause);
  void end_session(SubmissionId submission_id);
  void check_sessions();
  std::optional<uint64_t> find_waiting_order(const ClientState& client) const;
  void record_kill(SubmissionId requester, JobId job_id);
  bool has_session(SubmissionId submission_id) const { return sessions_.contains(submission_id); }
  bool has_detached_session(SubmissionId submission_id) const;
  // Passes a frame of one of its jobs to the submitter, if that is connected.
  void send_job_frame(SubmissionId submission_id, const Frame& frame);

 private:
  // A submission and its submitter. Times are counted in heartbeats, so that a pause of the root
  // expires none.
  struct Session {
    bool is_detached = false;
    LinkId link = 0;  // 0: none
    uint32_t absence_count = 0;
    uint32_t max_absence_count = 0;
    std::string absence_cause;
    bool is_abandoned = false;
    // Other clients have ended these jobs, which must not wait for a stalled launcher.
    std::set<JobId> killed_jobs;
    uint32_t stall_count = 0;
  };

  uint32_t get_silence_count(const Session& session) const;
  bool is_launcher_stopped(SubmissionId submission_id) const;
  void save_absence(SubmissionId submission_id);
  void resume_jobs(LinkId link, SubmissionId submission_id);
  void abandon_jobs(SubmissionId submission_id);

  Root& root_;
  JobQueue& queue_;
  const ClientPorts& ports_;
  ClientLinks& links_;
  std::function<void(LinkId, const std::string& detail)> close_link_;
  std::map<SubmissionId, Session> sessions_;
};

}  // namespace banyan
