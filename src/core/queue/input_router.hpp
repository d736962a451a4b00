// Passes a submitter's stdin to the job's run, repeats it for a retry, and reports its consumption.
#pragma once

#include "core/queue/job_notifier.hpp"

namespace banyan {

class InputRouter {
 public:
  InputRouter(QueueContext& context, const JobNotifier& notifier)
      : context_(context), notifier_(notifier) {}

  void send_input(JobId job_id, const Frame& frame);
  void replay_input(const QueuedJob& job);
  void handle_input_progress(NodeIndex origin, const wire::InputProgressT& report);
  void report_input_progress(QueuedJob& job);
  void handle_input_consumed(QueuedJob& job, wire::InputConsumedT message);

 private:
  void deliver_input(const QueuedJob& job, const Frame& frame) const;

  QueueContext& context_;
  const JobNotifier& notifier_;
};

}  // namespace banyan
