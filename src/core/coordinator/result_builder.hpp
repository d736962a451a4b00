// Derives a run's exit status and reason from its failures, and names nodes in messages.
#pragma once

#include "core/coordinator/coordinator_ports.hpp"
#include "core/coordinator/job_run.hpp"

namespace banyan {

class ResultBuilder {
 public:
  explicit ResultBuilder(const CoordinatorPorts& ports) : ports_(ports) {}

  wire::JobFinishedT make_result(const JobRun& run) const;
  void record_usage(JobRun& run, const wire::JobDrainedT& total) const;
  NodeDescriber make_node_describer() const;
  std::string describe_nodes(const IndexSet& nodes) const;
  std::vector<std::string> get_host_names(const IndexSet& nodes) const;

 private:
  const CoordinatorPorts& ports_;
};

}  // namespace banyan
