#pragma once

#include "core/backup/backup_server.hpp"
#include "simulation/context.hpp"
#include "support/heap_segment.hpp"

namespace banyan::simulation {

// The daemons of a Cluster have no clients, so that service carries their links to the backup.
inline constexpr auto kBackupService = test::SimulatedService::kClient;

// Mirrors src/daemon/backup. Like the launcher, it runs until every job has ended.
class BackupProcess {
 public:
  explicit BackupProcess(Context& context)
      : context_(context),
        process_(context.network.add_process()),
        server_(process_, process_.get_transport(kBackupService), &test::create_heap_segment,
                context.scenario.backup_limit_bytes) {
    context.backup.emplace();
    context.backup->endpoint = std::make_unique<Endpoint>(process_.get_endpoint());
    context.backup->incarnation = process_.get_incarnation();
    watch_jobs();
  }

 private:
  void watch_jobs() {
    if (context_.find_end_time()) {
      process_.crash();
    } else {
      process_.schedule_task(1s, [this] { watch_jobs(); });
    }
  }

  Context& context_;
  test::SimulatedProcess& process_;
  BackupServer server_;
};

}  // namespace banyan::simulation
