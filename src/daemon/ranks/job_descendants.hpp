#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/types.hpp"
#include "os/process/process.hpp"

namespace banyan {

// The processes that a job's ranks leave behind on this node. With the ranks gone, each is an
// orphan (see os/process/descendants.hpp) or below one.
//
// An orphan's job is the one in its environment. A process can overwrite that, so the ranks of jobs
// that run at once also differ in a tag: the amount by which their soft RLIMIT_LOCKS, which Linux
// does not enforce, is below the daemon's. An orphan of no job belongs to the last one that ends.
class JobDescendants {
 public:
  using ActiveTags = std::set<rlim_t>;

  // An orphan that consumes what a rank wrote to a pipe or terminal, such as `tee` or a compressor.
  struct Filter {
    std::string name;
    std::optional<Rank> rank;
  };

  // Adds the lowest free tag to active_tags, until the destruction.
  JobDescendants(JobId job_id, std::shared_ptr<ActiveTags> active_tags);
  JobDescendants(const JobDescendants&) = delete;
  JobDescendants& operator=(const JobDescendants&) = delete;
  ~JobDescendants() { active_tags_->erase(tag_); }

  void add_tag(os::ProcessOptions& options) const;
  // A process that only inherits this pipe is no filter.
  void set_input_pipe(ino_t inode_number) { input_pipe_ = inode_number; }

  std::vector<pid_t> list_orphans() const;
  // Kills the orphans that are not filters, and returns one of the others.
  std::optional<Filter> kill_all_but_filters();
  // Returns the number of orphans. Repeat until it is 0.
  size_t kill_all() const;

 private:
  bool is_own_orphan(pid_t pid) const;
  bool is_filter(pid_t pid) const;

  JobId job_id_;
  std::shared_ptr<ActiveTags> active_tags_;
  rlim_t tag_ = 0;
  rlimit tagged_limit_{};
  ino_t input_pipe_ = 0;
  std::set<pid_t> filters_;  // one stays a filter while it works on the input that it has read
};

}  // namespace banyan
