#include "cli/command_line.hpp"
#include "daemon/entry_points.hpp"
#include "spawn/daemon_command.hpp"
#include "spawn/slurm_spawner.hpp"

int main(int argument_count, char** arguments) {
  if (argument_count == 2 && arguments[1] == banyan::spawn::kDaemonSubcommand) {
    return banyan::run_daemon();
  }
  if (argument_count == 2 && arguments[1] == banyan::spawn::kSlurmTaskSubcommand) {
    return banyan::spawn::run_slurm_task();
  }
  if (argument_count == 2 && arguments[1] == banyan::kSuccessorSubcommand) {
    return banyan::run_successor_root();
  }
  return banyan::cli::run_command_line(
      argument_count, arguments,
      {.run_root = &banyan::run_root, .run_forked_node = &banyan::run_forked_node});
}
