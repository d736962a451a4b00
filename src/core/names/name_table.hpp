// The root's table of the names that the ranks of all jobs have published, and the requests that
// wait for it. Both are records, and a response is committed together with its request's effect, so
// each request takes effect once under any number of roots.
//
// In an exchange, two ranks each publish a key and then look up the other's. Several clients of one
// server use the same two keys. A client therefore holds its key until the value has been read and
// its own lookup has completed, and the next client's publication waits. Otherwise one client could
// read the answer to another.
#pragma once

#include "core/names/name_client.hpp"

namespace banyan {

// Of the names and the waiting requests together.
inline constexpr size_t kMaxNameCount = 32768;
inline constexpr size_t kMaxNameTableBytes = size_t{32} << 20;

class NameTable : private JobObserver {
 public:
  NameTable(ControlTree& tree, JobTable& job_table);

  // On a new root, before it restores the jobs.
  void restore_names();
  // Of the names and the waiting requests.
  size_t get_entry_count() const { return names_.size() + waiters_.size(); }

 private:
  using Names = std::multimap<std::string, wire::PublishedNameT>;  // by key, oldest first
  struct Waiter {
    Waiter(Scheduler& scheduler, wire::NameRequestT request)
        : request(std::move(request)), timer(scheduler) {}

    wire::NameRequestT request;
    Timer timer;
  };

  void on_ranks_died(const Job& job, const IndexSet& ranks) override { end_ranks(job.id, ranks); }
  void on_ranks_finished(const Job& job) override { end_ranks(job.id, job.finished_ranks); }
  void on_job_removed(const Job& job) override { end_ranks(job.id, std::nullopt); }
  // Without `ranks` the whole job has ended.
  void end_ranks(JobId job_id, const std::optional<IndexSet>& ranks);
  bool has_rank_ended(JobId job_id, Rank rank) const;
  bool has_peer_ended(wire::NameRequestT& request) const;

  // Their requests are ignored from now on, so no id is needed to detect a repetition.
  void forget_dead_nodes();
  void handle_request(NodeIndex origin, wire::NameRequestT request);
  // These return false if `request` must wait, and otherwise respond.
  bool try_request(const wire::NameRequestT& request);
  bool try_publication(const wire::NameRequestT& request);
  bool try_lookup(const wire::NameRequestT& request);
  void unpublish_names(const wire::NameRequestT& request);
  void send_response(const wire::NameRequestT& request, wire::NameStatus status,
                     std::vector<std::unique_ptr<wire::PublishedNameT>> names = {});

  void add_waiter(const wire::NameRequestT& request, Duration age);
  wire::NameRequestT take_waiter(uint64_t index);
  void retry_waiters();
  // Evicts first-read names of ended ranks if that is necessary.
  bool make_room(size_t entry_count, size_t size_bytes);
  void save_name(const wire::PublishedNameT& name);
  Names::iterator erase_name(Names::iterator entry);

  ControlTree& tree_;
  JobTable& job_table_;
  Names names_;
  std::map<uint64_t, Waiter> waiters_;  // by index
  std::set<std::string> changed_keys_;  // since the last retry_waiters
  size_t size_bytes_ = 0;
  uint64_t last_index_ = 0;                            // of a name or a waiter
  std::map<NodeIndex, uint64_t> handled_request_ids_;  // the latest of each live node
};

}  // namespace banyan
