#pragma once

#include <optional>

#include "cli/plan/launch_plan.hpp"
#include "os/process/process.hpp"
#include "wire/stream_generated.h"

namespace banyan::cli {

// The launcher's `banyan backup` (core/backup/backup_server.hpp). It ends with the launcher.
class BackupProcess {
 public:
  // Starts it if a job of `plan` may need it, and sets JobSpec.backup of those jobs. If this host
  // cannot run it, their fences collect. machine_node_count is the most nodes that may listen on
  // this machine. is_tree_forming: the start of the process overlaps with that of the daemons.
  BackupProcess(LaunchPlan& plan, wire::BackupTicketT ticket, size_t machine_node_count,
                bool is_tree_forming);
  BackupProcess(const BackupProcess&) = delete;
  BackupProcess& operator=(const BackupProcess&) = delete;
  ~BackupProcess();

  // Does not wait for the exit.
  void kill_process();

 private:
  std::optional<wire::BackupLocationT> start_process(const wire::BackupTicketT& ticket);

  std::optional<os::Process> process_;
};

// The largest number of equal entries of `hosts`.
size_t count_max_host_nodes(const std::vector<std::string>& hosts);

}  // namespace banyan::cli
