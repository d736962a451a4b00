// Tells a job's submitter and the event log what the queue has decided.
#pragma once

#include "core/queue/state/queue_context.hpp"

namespace banyan {

class JobNotifier {
 public:
  explicit JobNotifier(QueueContext& context) : context_(context) {}

  void send_after_commit(const QueuedJob& job, const Frame& frame) const;
  void send_warning(const QueuedJob& job, std::string text) const;
  void log_job_event(const wire::JobEntryT& entry, std::string type, IndexSet nodes,
                     const std::string& text, std::optional<int> exit_status = {}) const;

 private:
  QueueContext& context_;
};

}  // namespace banyan
