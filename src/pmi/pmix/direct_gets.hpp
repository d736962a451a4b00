// Gets of PMIx data that no fence has brought, as in Open MPI's asynchronous start-up.
//
//   reader's daemon to owner's   RankDataRequest    shared by equal gets, and cached
//   owner's daemon to helper     StoreRankData      the helper puts what the owner has committed
//   owner's daemon to reader's   RankDataResponse   from the store, so also after the helper's end
//
// OpenPMIx reports only a rank's first commit. So a request can wait for that at the owner, but the
// reader repeats it while the data lacks its key. Reader and owner may share a daemon.
#pragma once

#include <map>

#include "pmi/job_context.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

class DirectGets {
 public:
  // Gets the owner's data, which may lack the key or be empty, or nullopt after the timeout.
  using Completion = std::function<void(const std::optional<Bytes>&)>;

  // `request_storage` sends StoreRankData, and returns false if the helper is not running.
  DirectGets(JobContext& context, std::function<bool(Rank)> request_storage)
      : context_(context), request_storage_(std::move(request_storage)) {}

  // The reader's side.
  void start_get(const wire::pmi::GetRankDataT& request, Completion completion);
  void handle_response(const wire::pmi::RankDataResponseT& response, const Bytes& data);
  void fail_gets(const IndexSet& dead_owners);

  // The owner's side.
  void handle_request(NodeIndex reader, const wire::pmi::RankDataRequestT& request);
  // Call it when the store is up to date with the commits of `owner`.
  void answer_requests(Rank owner);
  // Call it when the helper has started.
  void repeat_store_requests();
  void handle_rank_exit(Rank rank);

 private:
  struct Get {
    explicit Get(Scheduler& scheduler) : timeout_timer(scheduler), retry_timer(scheduler) {}

    wire::pmi::GetRankDataT request;
    std::vector<Completion> completions;
    TimePoint request_time;  // of the latest
    std::optional<TimePoint> first_response_time;
    Timer timeout_timer;
    Timer retry_timer;
  };

  void send_request(Get& get);
  void complete_get(const Get& get, const std::optional<Bytes>& data);

  JobContext& context_;
  std::function<bool(Rank)> request_storage_;
  std::map<uint64_t, Get> gets_;  // by request id
  std::map<Rank, std::vector<std::pair<NodeIndex, wire::pmi::RankDataRequestT>>>
      requests_;  // by owner
  IndexSet exited_ranks_;
  // By owner. Keys are never removed, so data with a key that the fenced data lacks is newer.
  std::map<Rank, Bytes> cached_data_;
};

}  // namespace banyan::pmi
