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
      : context_(context), process_(context.network.add_process()) {
    replace_server();
    context.backup.emplace();
    context.backup->endpoint = std::make_unique<Endpoint>(process_.get_endpoint());
    context.backup->incarnation = process_.get_incarnation();
    watch_jobs();
  }

  // To the nodes, a replacement at the same address is a reset of their links.
  void replace_server() {
    if (!process_.is_alive()) return;
    context_.network.reset_links(process_.get_index());
    server_.reset();
    server_ = std::make_unique<BackupServer>(process_, process_.get_transport(kBackupService),
                                             &test::create_heap_segment,
                                             context_.scenario.backup_limit_bytes);
  }
  void pause_for(Duration duration) { process_.pause_for(duration); }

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
  std::unique_ptr<BackupServer> server_;
};

}  // namespace banyan::simulation
