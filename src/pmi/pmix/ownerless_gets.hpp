// Gets with PMIX_RANK_UNDEF. They search the local ranks' commits, and then the fenced data of all
// ranks. Until its timeout, a get searches again after each local commit and each fence.
#pragma once

#include <list>

#include "pmi/pmix/direct_gets.hpp"

namespace banyan::pmi {

class OwnerlessGets {
 public:
  // The payload has the entry, or is empty.
  using Completion = std::function<void(wire::pmi::RequestCompletedT response, Bytes payload)>;

  OwnerlessGets(JobContext& context, const CommitTable& commits)
      : context_(context), commits_(commits) {}

  void start_get(const wire::pmi::GetRankDataT& request, Completion completion);
  void handle_commit();
  void handle_completed_fence();

 private:
  struct Get {
    explicit Get(Scheduler& scheduler) : timeout_timer(scheduler), search_timer(scheduler) {}

    wire::pmi::GetRankDataT request;
    Completion completion;
    uint64_t search_count = 0;  // only the latest search continues
    bool is_last_search = false;
    Timer timeout_timer;
    Timer search_timer;
  };
  using GetHandle = std::shared_ptr<Get>;

  // Returns whether that has completed the get.
  bool search_commits(const GetHandle& get);
  void start_search(const GetHandle& get);
  void search_fenced_data(const GetHandle& get, Rank first_rank);
  void complete_get(const GetHandle& get, wire::pmi::RequestCompletedT response, Bytes payload);

  JobContext& context_;
  const CommitTable& commits_;
  std::list<GetHandle> gets_;
};

}  // namespace banyan::pmi
