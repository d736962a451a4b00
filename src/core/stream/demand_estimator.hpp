// On the root: turns the samples of a stream's readers into one estimate for all of its nodes
// (demand_sampler.hpp).
#pragma once

#include <map>

#include "core/control/control_tree.hpp"
#include "core/job/job_table.hpp"
#include "core/store/fence_id.hpp"
#include "wire/stream_generated.h"

namespace banyan {

// So many nodes of a stream have sampled readers.
constexpr uint32_t get_sample_count(uint32_t node_count) { return std::min(node_count, 32U); }

class DemandEstimator : private JobObserver {
 public:
  DemandEstimator(ControlTree& tree, JobTable& job_table);

 private:
  struct Tally {
    uint32_t busy_count = 0;
    uint32_t heavy_count = 0;
    uint32_t light_count = 0;
    uint32_t pulling_count = 0;
    wire::ReaderDemand max_light_demand;
    bool has_estimate = false;
    bool needs_table = false;
  };

  void on_job_added(const Job& job) override { tallies_.try_emplace(job.id); }
  void on_job_removed(const Job& job) override { tallies_.erase(job.id); }
  void handle_sample(const wire::DemandSampleT& sample);

  ControlTree& tree_;
  std::map<JobId, std::map<FenceId, Tally>> tallies_;
};

}  // namespace banyan
