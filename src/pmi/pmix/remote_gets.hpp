// Gets of the PMIx data of another job's ranks. What a fence with the owner has brought is on this
// node. For anything else the owner's node is asked, as in direct_gets.hpp, so a rank can also read
// from a job with which it has passed no fence.
#pragma once

#include "pmi/job_context.hpp"
#include "pmi/pmix/rank_data.hpp"

namespace banyan::pmi {

class RemoteGets {
 public:
  struct Result {
    bool has_timed_out = false;
    bool is_group_data = false;
    Bytes data;  // an EntryList, which may lack the key
  };
  using Completion = std::function<void(Result)>;

  explicit RemoteGets(JobContext& context) : context_(context) {}

  void start_get(const wire::pmi::GetRemoteDataT& request, Completion completion);
  void handle_response(const wire::pmi::RankDataResponseT& response, const Bytes& data);
  void handle_job_state(const RemoteJob& job);

 private:
  struct Get {
    explicit Get(Scheduler& scheduler) : timeout_timer(scheduler), retry_timer(scheduler) {}

    wire::pmi::GetRemoteDataT request;
    Completion completion;
    NodeIndex owner_node = 0;
    std::optional<TimePoint> first_response_time;
    Timer timeout_timer;
    Timer retry_timer;
  };

  void read_job(const RemoteJob& job, const wire::pmi::GetRemoteDataT& request,
                const Completion& completion);
  void send_request(uint64_t id);
  void complete_get(uint64_t id, Result result);

  JobContext& context_;
  std::map<uint64_t, Get> gets_;  // by id
  uint64_t get_count_ = 0;
};

}  // namespace banyan::pmi
