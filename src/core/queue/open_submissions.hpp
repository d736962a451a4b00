// The submissions whose submitters are connected, and the room that the queue reserves for their
// announced jobs.
#pragma once

#include "core/queue/job_dependencies.hpp"

namespace banyan {

struct OpenSubmission {
  uint32_t missing_job_count = 0;
  // The submitted placement of the members, which assumes an idle tree, is then the best one.
  bool has_found_tree_idle = false;
  bool has_reported_refusal = false;
};

class OpenSubmissions {
 public:
  OpenSubmissions(QueueContext& context, JobDependencies& dependencies)
      : context_(context), dependencies_(dependencies) {}

  // Returns the reason if the queue has no room for the jobs that it does not have yet. Otherwise
  // reserves that room until close_submission.
  std::optional<std::string> open_submission(const wire::SubmitOptionsT& options);
  void close_submission(SubmissionId submission_id);
  // A connected submitter has announced detached jobs that have not arrived.
  bool expects_detached_jobs() const;
  OpenSubmission* find_submission(SubmissionId submission_id);
  // Counts the arrival of a job. Returns whether it is the last announced one.
  bool count_job(OpenSubmission& submission);

 private:
  QueueContext& context_;
  JobDependencies& dependencies_;
  std::map<SubmissionId, OpenSubmission> open_submissions_;
  size_t reserved_job_count_ = 0;
};

}  // namespace banyan
