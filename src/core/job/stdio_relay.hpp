// A node's end of a job's stdin and output, which arrive exactly once across links and roots.
//
//   up    RankOutput      numbered, and kept until the launcher has consumed it
//   down  OutputConsumed  releases frames; a full window pauses the job's pipes
//   down  ResendOutput    the launcher has a new link: repeat what it may have missed
//   down  DiscardOutput   the launcher is gone or stalled, and the job must end
//   down  RankInput       numbered; the launcher repeats what has no InputConsumed
//   up    InputProgress   if all ranks read stdin, for which the root announces RankInput
//
// A job without JobSpec.output_window_bytes cannot outlive its launcher's link, and keeps nothing.
//
// Such a job, which is that of a cold launch, is paused in another way: its root withholds the
// acknowledgements of the output lane. That stops every job of the tree, so it cannot serve several
// launchers. The window cannot replace it either without a cost to each cold launch: a receipt from
// the launcher for all output, and one more round trip before the job ends.
#pragma once

#include <deque>

#include "core/control/control_tree.hpp"
#include "core/job/job_protocol.hpp"

namespace banyan {

class StdioRelay : private JobObserver {
 public:
  struct Callbacks {
    std::function<void(JobId, const Frame&)> report_output;
    // The job's window has filled, or has more room.
    std::function<void(JobId, bool is_full)> on_window_changed;
  };
  // `data` is the next part of the job's stdin; empty at its end.
  using InputHandler = std::function<void(JobId, const Bytes& data)>;

  StdioRelay(ControlTree& tree, JobTable& job_table, Callbacks callbacks);

  void send_output(JobId job_id, Rank rank, bool is_stderr, Bytes data);
  // After the last send_output, as in JobSpec.marks_output_end.
  void end_output(JobId job_id);
  bool has_unconsumed_output(JobId job_id) const;
  void set_input_handler(InputHandler handler) { input_handler_ = std::move(handler); }
  // That many further bytes are in the rank's pipe.
  void report_input_consumed(JobId job_id, size_t size_bytes);
  // In its place if all ranks read stdin. The fastest local rank has taken consumed_bytes, and
  // excess_bytes of the input received so far exceed the node's buffer.
  void report_input_progress(JobId job_id, uint64_t consumed_bytes, uint64_t excess_bytes);

 private:
  struct Streams {
    size_t window_bytes = 0;
    std::deque<Frame> unconsumed_output;
    size_t unconsumed_bytes = 0;
    uint64_t consumed_sequence = 0;
    bool is_discarding = false;
    std::optional<std::pair<Rank, bool>> unended_source;  // of the last frame, unless it was empty
    uint64_t input_sequence = 0;
    uint64_t consumed_input_bytes = 0;
    bool has_input_for_all_ranks = false;
    uint64_t received_input_bytes = 0;
    wire::InputProgressT input_progress;  // as last reported
  };

  void on_job_added(const Job& job) override;
  void on_job_removed(const Job& job) override { jobs_.erase(job.id); }
  Streams* find_streams(JobId job_id);
  void release_output(JobId job_id, uint64_t sequence);
  void resend_output(JobId job_id);
  void handle_input(const wire::RankInput& input, const Bytes& data);

  Mesh& mesh_;
  Reporter& reporter_;
  Callbacks callbacks_;
  InputHandler input_handler_ = [](JobId, const Bytes&) {};
  std::map<JobId, Streams> jobs_;
};

}  // namespace banyan
