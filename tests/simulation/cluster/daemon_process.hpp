#pragma once

#include "core/job/rank_host.hpp"
#include "simulation/cluster/tree_process.hpp"

namespace banyan::simulation {

// A daemon with its watchdog and ranks. Mirrors src/daemon/node/daemon_main.cpp and lease.cpp.
class DaemonProcess : public TreeProcess {
 public:
  using TreeProcess::TreeProcess;
  // With exit status 0 the rank finalizes first.
  virtual void end_rank(JobId job_id, Rank rank, RankExit exit) = 0;
};

using RootStarter = std::function<TreeProcess&(const NodeTable&, const wire::CandidacyT&)>;

std::unique_ptr<DaemonProcess> start_daemon(Context& context, test::SimulatedHosts& hosts,
                                            test::SimulatedProcess& process,
                                            const wire::TicketT& ticket, RootStarter start_root);

}  // namespace banyan::simulation
