#include "cli/launch/cold_launch.hpp"

#include <csignal>

#include "cli/launch/backup_process.hpp"
#include "cli/launch/child_reaper.hpp"
#include "cli/launch/launcher.hpp"
#include "cli/launch/root_process.hpp"
#include "net/asio_scheduler.hpp"
#include "os/io/random.hpp"
#include "os/process/descendants.hpp"

namespace banyan::cli {
namespace {

// After a success the ranks, their descendants and their files are gone, and the root stops the
// daemons by itself. The next launch may need their fixed ports or their Slurm step's resources,
// and the CPU time of local ranks reaches the caller only through wait.
bool can_return_before_shutdown(const wire::TreeOptionsT& options, const RunResult& result) {
  const bool has_remote_daemons = options.spawn_method == wire::SpawnMethod::Ssh ||
                                  options.spawn_method == wire::SpawnMethod::Agent;
  return result.outcome.exit_status == 0 && has_remote_daemons && options.first_port == 0;
}

BackupProcess start_backup(LaunchPlan& plan) {
  const wire::TreeSpecT& tree = plan.tree;
  const bool is_local = tree.options->spawn_method == wire::SpawnMethod::Local;
  return {plan,
          {.key = tree.key,
           .interface = tree.options->interface,
           .first_port = tree.options->first_port,
           .last_port = tree.options->last_port,
           .node_count = static_cast<uint32_t>(tree.hosts.size())},
          is_local ? tree.hosts.size() : count_max_host_nodes(tree.hosts),
          /*is_tree_forming=*/true};
}

}  // namespace

void set_signals_blocked(bool is_blocked) {
  sigset_t all_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(is_blocked ? SIG_BLOCK : SIG_UNBLOCK, &all_signals, nullptr);
}

RunResult run_cold_launch(LaunchPlan& plan, const EntryPoints& entry_points) {
  // Signals stay pending while no handler is installed, before and after the event loop.
  set_signals_blocked(true);
  std::signal(SIGCHLD, SIG_DFL);
  // The root must not inherit SIG_IGN.
  for (const int signal_number : kForwardedSignals) std::signal(signal_number, SIG_DFL);
  os::become_subreaper();
  std::vector<pid_t> inherited_pids = list_child_processes();
  plan.tree.key = os::generate_random_key();
  ForkedRoot root = fork_root(entry_points, plan.tree);
  BackupProcess backup = start_backup(plan);

  asio::io_context context;
  net::AsioScheduler scheduler(context);
  BackupSupervisor backup_supervisor(context, scheduler, backup);
  ChildReaper reaper(
      context, scheduler,
      {.root_pid = root.pid,
       .inherited_pids = std::move(inherited_pids),
       .owns_all_orphans = plan.tree.options->spawn_method != wire::SpawnMethod::Ssh,
       .waits_for_all_orphans = plan.tree.options->spawn_method == wire::SpawnMethod::Slurm});
  int pending_count = 2;  // the reaper and the launcher
  const auto finish_one = [&] {
    if (--pending_count == 0) context.stop();
  };
  Launcher launcher(
      context, scheduler, std::move(root.socket), root.pid, plan,
      {.on_root_silent = [&] { reaper.kill_root(); },
       .on_disconnected =
           [&] {
             backup.kill_process();
             reaper.wait_for_children(finish_one);
           },
       .on_finished =
           [&] {
             finish_one();
             if (can_return_before_shutdown(*plan.tree.options, launcher.get_result())) {
               context.stop();
             }
           },
       .on_backup_late =
           std::bind_front(&BackupSupervisor::handle_late_report, &backup_supervisor)});
  launcher.submit_jobs();

  set_signals_blocked(false);
  context.run();
  set_signals_blocked(true);
  return launcher.get_result();
}

}  // namespace banyan::cli
