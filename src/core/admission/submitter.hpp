// The client's side of a submission (client_service.hpp). It hides new links and new roots: the
// caller exchanges the frames of launcher.fbs as if with one root, each exactly once.
//
//   requests  are repeated on each link until they are committed; a signal has an id for the nodes
//   jobs      are sent in windows; other requests overtake the unsent ones, and an abort ends them
//   stdin     is repeated until the rank has consumed it; the node drops what it has
//   output    is numbered per run and node; what is not the next frame is dropped, and the nodes
//             repeat what has no receipt
#pragma once

#include <deque>
#include <set>

#include "core/admission/root_connection.hpp"
#include "wire/launcher_generated.h"

namespace banyan {

class Submitter {
 public:
  struct Callbacks {
    std::function<void(const Frame&)> on_frame;
    // Every request so far will survive the root.
    std::function<void()> on_committed = [] {};
    // Precedes on_committed, with the root's answer.
    std::function<void(const wire::RequestsCommittedT&)> on_final_answer = [](const auto&) {};
  };

  // Takes over the callbacks of `connection`. If the tree is lost or refuses the submission, each
  // unfinished job gets a JobFinished that says so.
  Submitter(Scheduler& scheduler, RootConnection& connection, wire::SubmitOptionsT options,
            Callbacks callbacks);
  Submitter(const Submitter&) = delete;
  Submitter& operator=(const Submitter&) = delete;
  ~Submitter() { connection_.set_callbacks({}); }

  // A JobSpec, SignalJob, AbortJob or RankInput, or an empty OutputReceipt, which tells the root
  // that a slow reader has not stalled.
  void send_request(const Frame& frame);
  // on_committed follows, even without a request. send_request implies it.
  void request_commit();
  bool has_failed() const { return failure_.has_value(); }
  const std::optional<std::string>& get_failure() const { return failure_; }
  // While paused, no output is acknowledged, which delays the results of its jobs, and stops their
  // ranks once their windows are full.
  void set_output_paused(bool is_paused);

 private:
  struct InputChunk {
    Frame frame;
    uint64_t end_offset;
  };
  struct Request {
    Frame frame;
    JobId job_id = 0;       // of a JobSpec, and otherwise 0
    size_t spec_bytes = 0;  // what a JobSpec adds to the root's records, about
  };
  struct JobState {
    bool is_submitted = false;  // its JobSpec has left unsent_specs_
    bool has_retries = false;
    bool has_started = false;
    std::map<std::pair<JobId, NodeIndex>, uint64_t> output_sequences;  // by run id and node
    std::deque<InputChunk> unconsumed_input;
    uint64_t input_sequence = 0;
    uint64_t sent_input_bytes = 0;
    uint64_t consumed_input_bytes = 0;
  };

  void open_session();
  void submit_request(Request request);
  // Returns true if it has sent a JobSpec.
  bool submit_next_jobs();
  // Returns false if the root may know the job.
  bool abort_unsent_job(const wire::AbortJobT& request);
  void send_input(JobId job_id, const Bytes& data);
  void handle_frame(const Frame& frame);
  void handle_commit(const wire::RequestsCommittedT& answer);
  bool accept_output(const wire::RankOutput& output);
  void handle_input_consumed(wire::InputConsumedT message);
  void send_receipt();
  void fail_jobs(const std::string& reason, bool may_jobs_continue = false);

  RootConnection& connection_;
  wire::SubmitOptionsT options_;
  Callbacks callbacks_;
  std::optional<std::string> failure_;
  std::map<JobId, JobState> jobs_;  // unfinished
  std::deque<Request> uncommitted_requests_;
  std::deque<Request> unsent_specs_;
  std::optional<Frame> first_spec_;
  size_t unconfirmed_spec_bytes_ = 0;  // of uncommitted_requests_
  uint64_t committed_request_count_ = 0;
  uint64_t output_frame_count_ = 0;        // of this link
  uint64_t acknowledged_frame_count_ = 0;  // of those
  std::map<std::pair<JobId, NodeIndex>, uint64_t> unacknowledged_sequences_;
  bool is_output_paused_ = false;
  Timer commit_timer_;
  Timer receipt_timer_;
};

}  // namespace banyan
