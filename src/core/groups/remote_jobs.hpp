// What the jobs of a node know about other jobs: their descriptions, their ended ranks, and the
// values that fences of groups have brought. The first request makes the root watch a job, for all
// nodes of the requesting job, and its changes then arrive in the order of the root's other
// announcements.
#pragma once

#include <deque>

#include "core/control/control_tree.hpp"
#include "core/groups/members.hpp"
#include "core/job/job_table.hpp"

namespace banyan {

struct GroupValue {
  size_t get_size_bytes() const { return sizeof(GroupValue) + key.size() + value.size(); }

  JobId job_id = 0;
  Rank rank = 0;
  std::string key;
  uint32_t version = 0;  // a value replaces only one of a lower version
  Bytes value;
  bool is_node_local = false;  // only the jobs on the owner's node get it
};

// What happens to the values of a job once it is removed.
enum class ValueRetention : uint8_t { kDropped, kEvictable, kKept };

struct RemoteJob {
  // Those of `ranks` that have ended, or that the job never had.
  IndexSet get_lost_ranks(const IndexSet& ranks) const {
    return is_removed ? ranks : ranks - (map.get_all_ranks() - ended_ranks);
  }
  // Returns empty bytes if no fence has brought it.
  Bytes find_value(Rank rank, const std::string& key) const {
    const auto entry = values.find({rank, key});
    return entry == values.end() ? Bytes() : entry->second.value;
  }

  JobId id = 0;
  std::optional<wire::JobSpecT> spec;  // none: the job was removed before the request
  JobMap map;
  IndexSet dead_ranks;
  IndexSet ended_ranks;        // dead or exited
  IndexSet unreachable_ranks;  // dead, or exited on a node that is now lost
  bool is_removed = false;
  ValueRetention retention = ValueRetention::kDropped;
  std::map<std::pair<Rank, std::string>, GroupValue> values;
  size_t value_bytes = 0;
};

class RemoteJobs : private JobObserver {
 public:
  // The first argument is the watching job. The RemoteJob may be erased after the call.
  using Observer = std::function<void(JobId, const RemoteJob&)>;
  using Completion = std::function<void(const RemoteJob&)>;

  RemoteJobs(ControlTree& tree, JobTable& job_table);

  // `observer` runs when a job is described, and whenever its state changes.
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }
  // `completion` runs once, possibly inline, unless job_id is removed first. A job can watch
  // itself.
  void watch_job(JobId job_id, JobId remote_job_id, Completion completion);
  const RemoteJob* find_job(JobId job_id, JobId remote_job_id) const;
  // job_id must know the job of `value`.
  void store_value(JobId job_id, const GroupValue& value);
  // The most by which store_value would raise get_value_bytes. Each fence repeats earlier values.
  size_t count_added_bytes(JobId job_id, const GroupValue& value) const;
  size_t get_value_bytes(JobId job_id) const;
  // store_value resets it to kKept.
  void set_retention(JobId job_id, JobId remote_job_id, ValueRetention retention);
  // Drops the values of the removed job that has had kEvictable for longest. Returns false if there
  // is no such job.
  bool evict_values(JobId job_id);
  size_t get_record_count() const;

 private:
  struct Watcher {
    std::map<JobId, RemoteJob> jobs;
    std::map<JobId, std::vector<Completion>> completions;
    std::deque<JobId> evictable_job_ids;  // in the order of their removal
  };

  void on_job_removed(const Job& job) override { watchers_.erase(job.id); }
  void add_description(const wire::RemoteJobDescriptionT& description);
  void update_state(JobId job_id, const wire::RemoteJobStateT& state);

  ControlTree& tree_;
  JobTable& job_table_;
  std::vector<Observer> observers_;
  std::map<JobId, Watcher> watchers_;
};

}  // namespace banyan
