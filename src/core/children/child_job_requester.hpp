// A node's side of child jobs (docs/child-jobs.md):
//
//   up    SpawnRequest  repeated to each new root until it has an answer
//   down  SpawnResult   durable, so it arrives exactly once
//   up    SpawnReceipt  whether the requesting rank was alive to get the result
#pragma once

#include "core/control/control_tree.hpp"
#include "core/job/job_table.hpp"
#include "wire/child_job_generated.h"

namespace banyan {

class ChildJobRequester : private JobObserver {
 public:
  // Never runs inline, and never after the requesting rank has died or exited.
  using Completion = std::function<void(const wire::SpawnResultT&)>;

  ChildJobRequester(ControlTree& tree, JobTable& job_table);

  // request.rank is a local rank of request.job_id. Sets request.request_id.
  void request_child_job(wire::SpawnRequestT request, Completion completion);

 private:
  struct PendingRequest {
    wire::SpawnRequestT request;
    Completion completion;
    std::string first_error;  // of earlier attempts
  };
  struct JobRequests {
    uint32_t next_request_id = 0;
    std::map<uint32_t, PendingRequest> pending_requests;
  };

  void on_job_removed(const Job& job) override { jobs_.erase(job.id); }
  void send_request(PendingRequest pending);
  void handle_result(wire::SpawnResultT result);

  ControlTree& tree_;
  JobTable& job_table_;
  std::map<JobId, JobRequests> jobs_;
};

}  // namespace banyan
