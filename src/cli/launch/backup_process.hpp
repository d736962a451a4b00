#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <optional>

#include "cli/plan/launch_plan.hpp"
#include "core/base/scheduler.hpp"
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
  friend class BackupSupervisor;

  // Throws std::system_error.
  void spawn_process(std::vector<os::DescriptorMapping> descriptors);
  std::optional<wire::BackupLocationT> start_process();

  wire::BackupTicketT ticket_;
  std::optional<os::Process> process_;
  os::FileDescriptor probe_socket_;      // process_ returns each byte
  std::optional<TimePoint> probe_time_;  // of an unanswered byte
  bool is_needed_ = false;  // a job has its location, and kill_process has not been called
};

// Replaces a backup that has died by one with the same port and incarnation. The nodes find their
// links closed, and upload their contributions again.
class BackupSupervisor {
 public:
  BackupSupervisor(asio::io_context& context, Scheduler& scheduler, BackupProcess& backup);
  BackupSupervisor(const BackupSupervisor&) = delete;
  BackupSupervisor& operator=(const BackupSupervisor&) = delete;

  // Kills a backup that does not answer this process either, unless it may have the only copy of a
  // value.
  void handle_late_report(const wire::BackupLateT& report);

 private:
  void wait_for_exit();
  void schedule_replacement();
  void replace_process();

  Scheduler& scheduler_;
  BackupProcess& backup_;
  asio::posix::stream_descriptor exit_descriptor_;  // a pidfd
  TimePoint start_time_;
  // These two are of the last BackupLate.
  TimePoint report_time_;
  uint32_t dead_node_count_ = 0;
  TimePoint deferral_end_time_;  // before which no backup is killed
  Duration restart_delay_{};
  Timer restart_timer_;
};

// The largest number of equal entries of `hosts`.
size_t count_max_host_nodes(const std::vector<std::string>& hosts);

}  // namespace banyan::cli
