#include "core/queue/job_notifier.hpp"

#include <fmt/format.h>

namespace banyan {

void JobNotifier::send_after_commit(const QueuedJob& job, const Frame& frame) const {
  context_.run_after_commit(
      [this, submission_id = job.entry.submission_id, job_id = job.entry.job_id, frame] {
        context_.ports.send_to_submitter(submission_id, job_id, frame);
      });
}

void JobNotifier::send_warning(const QueuedJob& job, std::string text) const {
  send_after_commit(
      job, make_frame(wire::WarningT{.job_id = job.entry.job_id, .text = std::move(text)}));
}

void JobNotifier::log_job_event(const wire::JobEntryT& entry, std::string type, IndexSet nodes,
                                const std::string& text, std::optional<int> exit_status) const {
  const bool is_step = entry.spec && entry.spec->is_step;
  context_.decision_log.log_event(
      {.type = std::move(type),
       .message =
           fmt::format("{} (member {}): {}", context_.get_name(entry), entry.member_index, text),
       .nodes = std::move(nodes),
       .job_id = entry.job_id,
       .exit_status = exit_status,
       .submission_id = entry.submission_id,
       .script_job_id = is_step ? context_.resolve_run_id(entry.spec->parent_job_id) : 0});
}

}  // namespace banyan
