#include "core/admission/job_queries.hpp"

namespace banyan {

// A submitter that has not reconnected yet has no open submission.
bool JobQueries::may_receive_detached_jobs() const {
  return queue_.expects_detached_jobs() || stopper_.expects_returning_clients();
}

void JobQueries::send_job_states(LinkId link, const wire::JobQueryT& query) {
  wire::JobStatesT states{.may_be_submitted = may_receive_detached_jobs()};
  for (const JobId job_id : query.job_ids) {
    const wire::JobEntryT* job = queue_.get_ledger().find_job(queue_.resolve_run_id(job_id));
    if (job == nullptr) {
      states.unknown_job_ids.push_back(job_id);
    } else if (!job->spec && job->result->exit_status == 0) {
      states.successful_job_ids.push_back(job_id);
    }
  }
  const Frame frame = make_frame(states);
  states.unknown_job_ids.empty() ? links_.send_after_commit(link, frame)
                                 : links_.send_after_quorum(link, frame);
}

void JobQueries::watch_job(LinkId link, JobId job_id) {
  const wire::JobEntryT* job = queue_.get_ledger().find_job(job_id);
  if (job == nullptr) {
    const bool may_be_submitted = may_receive_detached_jobs();
    links_.send_after_quorum(link, make_frame(wire::UnknownJobT{
                                       .job_id = job_id, .may_be_submitted = may_be_submitted}));
  } else if (job->spec) {
    watchers_[job_id].insert(link);
    links_.get_client(link).watched_jobs.insert(job_id);
  } else {
    links_.send_after_commit(link, make_frame(*job->result));
  }
}

void JobQueries::send_job_list(LinkId link) {
  std::map<uint64_t, const wire::JobEntryT*> jobs_by_order;
  for (const auto& [job_id, job] : queue_.get_ledger().get_jobs()) jobs_by_order[job.order] = &job;
  wire::JobListT list;
  size_t size_bytes = 0;
  for (const auto& [order, job] : jobs_by_order) {
    list.jobs.push_back(queue_.summarize_job(*job));
    size_bytes += get_encoded_size(make_frame(*list.jobs.back()));
    if (size_bytes >= kAnswerPartBytes) {
      size_bytes = 0;
      links_.send_after_quorum(link, make_frame(std::exchange(list, {})));
    }
  }
  list.is_last = true;
  links_.send_after_quorum(link, make_frame(list));
}

void JobQueries::remove_watcher(LinkId link, const ClientState& client) {
  for (const JobId job_id : client.watched_jobs) {
    const auto watchers = watchers_.find(job_id);
    if (watchers == watchers_.end()) continue;
    watchers->second.erase(link);
    if (watchers->second.empty()) watchers_.erase(watchers);
  }
}

void JobQueries::send_result(JobId job_id, const Frame& frame) {
  if (const auto watchers = watchers_.extract(job_id)) {
    for (const LinkId link : watchers.mapped()) links_.send_after_commit(link, frame);
  }
}

}  // namespace banyan
