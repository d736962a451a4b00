#include <fmt/format.h>

#include <csignal>

#include "cli/command_line.hpp"
#include "core/base/types.hpp"
#include "daemon/entry_points.hpp"
#include "os/process/kernel_features.hpp"
#include "spawn/daemon_command.hpp"
#include "spawn/slurm_spawner.hpp"

namespace {

// A node's kernel may be older than the launch host's.
int run_on_node(int (*run_subcommand)()) {
  try {
    banyan::os::check_kernel_features();
    return run_subcommand();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "banyan: %s\n", error.what());  // fmt::print throws after a write error
    return banyan::kLaunchFailureStatus;
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  // A write beyond RLIMIT_FSIZE then fails with EFBIG. spawn_process restores the default for
  // ranks.
  std::signal(SIGXFSZ, SIG_IGN);
  if (argument_count == 2 && arguments[1] == banyan::spawn::kDaemonSubcommand) {
    return run_on_node(&banyan::run_daemon);
  }
  if (argument_count == 2 && arguments[1] == banyan::spawn::kSlurmTaskSubcommand) {
    return run_on_node(&banyan::spawn::run_slurm_task);
  }
  if (argument_count == 2 && arguments[1] == banyan::kSuccessorSubcommand) {
    return banyan::run_successor_root();
  }
  if (argument_count == 2 && arguments[1] == banyan::spawn::kBackupSubcommand) {
    return banyan::run_backup();
  }
  return banyan::cli::run_command_line(
      argument_count, arguments,
      {.run_root = &banyan::run_root, .run_forked_node = &banyan::run_forked_node});
}
