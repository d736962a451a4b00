// Gets of PMIx data that no fence has brought: those of a local owner, and those of Open MPI's
// asynchronous start-up.
//
//   reader's daemon to owner's   RankDataRequest    shared by equal gets, and cached
//   owner's daemon to reader's   RankDataResponse   also after the owner's end
//
// A request can wait at the owner for its first commit. The reader repeats it while the data lacks
// its key, so the owner's node keeps no timer. Reader and owner may share a daemon.
#pragma once

#include <map>

#include "pmi/job_context.hpp"
#include "pmi/pmix/committed_data.hpp"

namespace banyan::pmi {

using CommitTable = std::map<Rank, CommittedData>;  // has every local rank

class DirectGets {
 public:
  struct Request {
    Rank owner = 0;
    std::string key;         // empty: any key will do
    uint32_t timeout_s = 0;  // 0: none was given
    uint32_t min_program_index = 0;
    bool waits_for_commit = false;
    bool needs_latest_data = false;

    bool operator==(const Request&) const = default;
  };
  // Gets the owner's data, which may lack the key or be empty, or nullopt after the timeout.
  using Completion = std::function<void(const std::optional<Bytes>&)>;

  // `flush_commits` returns false if `commits` has all that the rank has committed. Otherwise a
  // call of answer_requests follows once it has.
  DirectGets(JobContext& context, const CommitTable& commits,
             std::function<bool(Rank)> flush_commits)
      : context_(context), commits_(commits), flush_commits_(std::move(flush_commits)) {}

  // The reader's side.
  void start_get(const Request& request, Completion completion);
  void handle_response(const wire::pmi::RankDataResponseT& response, const Bytes& data);
  void handle_deaths(const IndexSet& dead_owners);

  // The owner's side.
  void handle_request(NodeIndex reader, const wire::pmi::RankDataRequestT& request);
  void answer_requests(Rank owner);
  void handle_commit(Rank owner);
  void handle_rank_exit(Rank rank);

 private:
  struct Get {
    explicit Get(Scheduler& scheduler) : timeout_timer(scheduler), retry_timer(scheduler) {}

    uint64_t id = 0;
    Request request;
    std::vector<Completion> completions;
    TimePoint request_time;  // of the latest
    std::optional<TimePoint> first_response_time;
    Timer timeout_timer;
    Timer retry_timer;
  };

  void send_request(Get& get);
  void complete_get(const Get& get, const std::optional<Bytes>& data);
  // The latest data of `owner` on this node, apart from the store.
  Bytes get_known_data(Rank owner) const;

  JobContext& context_;
  const CommitTable& commits_;
  std::function<bool(Rank)> flush_commits_;
  std::map<uint64_t, Get> gets_;  // by id
  uint64_t get_count_ = 0;
  std::map<Rank, std::vector<std::pair<NodeIndex, wire::pmi::RankDataRequestT>>>
      requests_;  // by owner
  IndexSet exited_ranks_;
  std::map<Rank, Bytes> cached_data_;  // by owner, of other nodes
};

}  // namespace banyan::pmi
