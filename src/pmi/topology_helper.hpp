// One run of banyan-hwloc for a job. pmi/topology_files.hpp has its arguments and output.
#pragma once

#include <asio/posix/stream_descriptor.hpp>

#include "os/process/process.hpp"
#include "pmi/job_context.hpp"

namespace banyan::pmi {

class TopologyHelper {
 public:
  // `on_output` gets the helper's stdout, which is empty if it has failed. It runs neither inline
  // nor after the destructor, and may destroy this object.
  TopologyHelper(const JobContext& context, std::vector<std::string> arguments,
                 std::function<void(const std::string& output)> on_output);
  TopologyHelper(const TopologyHelper&) = delete;
  TopologyHelper& operator=(const TopologyHelper&) = delete;
  // Kills the helper, which is reaped as an orphan.
  ~TopologyHelper();

 private:
  std::optional<os::Process> process_;
  std::shared_ptr<asio::posix::stream_descriptor> output_;  // handlers hold it weakly
};

}  // namespace banyan::pmi
