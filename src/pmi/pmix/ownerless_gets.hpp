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

  // `flush_commits` is that of DirectGets. For kAnyOwner, a call of end_expired_gets follows.
  OwnerlessGets(JobContext& context, const CommitTable& commits,
                std::function<bool(Rank)> flush_commits)
      : context_(context), commits_(commits), flush_commits_(std::move(flush_commits)) {}

  void start_get(const wire::pmi::GetRankDataT& request, Completion completion);
  void handle_commit();
  void handle_completed_fence();
  void end_expired_gets();

 private:
  struct Get {
    explicit Get(Scheduler& scheduler) : timeout_timer(scheduler), search_timer(scheduler) {}

    wire::pmi::GetRankDataT request;
    Completion completion;
    uint64_t search_count = 0;  // only the latest search continues
    bool has_expired = false;
    bool is_last_search = false;
    bool has_bypassed_store = false;  // so the ranks of a batch would have to be fetched again
    Timer timeout_timer;
    Timer search_timer;
  };
  using GetHandle = std::shared_ptr<Get>;

  // Returns whether that has completed the get.
  bool search_commits(const GetHandle& get);
  void start_search(const GetHandle& get);
  // `copies` is the result of a fetch of first_rank, or empty.
  void search_fenced_data(const GetHandle& get, Rank first_rank, const RecordCopies& copies = {});
  void complete_get(const GetHandle& get, wire::pmi::RequestCompletedT response, Bytes payload);

  JobContext& context_;
  const CommitTable& commits_;
  std::function<bool(Rank)> flush_commits_;
  std::list<GetHandle> gets_;
};

}  // namespace banyan::pmi
