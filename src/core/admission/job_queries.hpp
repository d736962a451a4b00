// Answers the clients that list jobs, ask for their states, or wait for their results.
#pragma once

#include "core/admission/tree_stopper.hpp"

namespace banyan {

class JobQueries {
 public:
  JobQueries(JobQueue& queue, ClientLinks& links, const TreeStopper& stopper)
      : queue_(queue), links_(links), stopper_(stopper) {}

  void send_job_states(LinkId link, const wire::JobQueryT& query);
  void watch_job(LinkId link, JobId job_id);
  void send_job_list(LinkId link);
  void remove_watcher(LinkId link, const ClientState& client);
  // `frame` is the job's JobFinished.
  void send_result(JobId job_id, const Frame& frame);

 private:
  bool may_receive_detached_jobs() const;

  JobQueue& queue_;
  ClientLinks& links_;
  const TreeStopper& stopper_;
  std::map<JobId, std::set<LinkId>> watchers_;
};

}  // namespace banyan
