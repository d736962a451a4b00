#pragma once

#include "simulation/cluster/tree_process.hpp"

namespace banyan::simulation {

// The root and its launcher. Mirrors src/daemon/root/root_daemon.hpp.
class RootProcess : public TreeProcess {
 public:
  using TreeProcess::TreeProcess;
  virtual void close_launcher_socket() = 0;
};

// Starts the launch of the scenario's job.
std::unique_ptr<RootProcess> start_root(Context& context, test::SimulatedHosts& hosts);
// Starts a candidate for the root of a resident tree.
std::unique_ptr<RootProcess> start_successor(Context& context, test::SimulatedHosts& hosts,
                                             const NodeTable& table,
                                             const wire::CandidacyT& candidacy);

}  // namespace banyan::simulation
