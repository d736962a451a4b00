// A node's requests to the root's table of names (name_table.hpp).
#pragma once

#include "core/control/control_tree.hpp"
#include "core/job/job_table.hpp"
#include "wire/names_generated.h"

namespace banyan {

// Of the keys and values in one request or response.
inline constexpr size_t kMaxNameRequestBytes = size_t{4} << 20;

class NameClient : private JobObserver {
 public:
  using Completion = std::function<void(const wire::NameResponseT&)>;

  NameClient(ControlTree& tree, JobTable& job_table);

  // `completion` runs once, possibly inline, unless the rank ends or its job is removed first.
  void send_request(JobId job_id, Rank rank, wire::NameRequestT request, Completion completion);

 private:
  void on_job_removed(const Job& job) override;

  ControlTree& tree_;
  uint64_t request_count_ = 0;
  std::map<uint64_t, std::pair<JobId, Completion>> requests_;  // by id
};

}  // namespace banyan
