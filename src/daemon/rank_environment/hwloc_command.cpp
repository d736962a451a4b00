#include "daemon/rank_environment/hwloc_command.hpp"

#include <fmt/format.h>

#include <csignal>

#include "os/io/installed_files.hpp"
#include "os/io/io.hpp"
#include "os/process/environment.hpp"
#include "os/process/process.hpp"

namespace banyan {

std::string run_hwloc_command(std::vector<std::string> arguments) {
  const std::string path = os::get_helper_directory() / "banyan-hwloc";
  arguments.insert(arguments.begin(), path);
  os::Pipe pipe = os::create_pipe();
  os::Process helper = os::spawn_process({.executable = path,
                                          .arguments = std::move(arguments),
                                          .environment = os::get_environment(),
                                          .descriptors = {{pipe.write_end.get(), STDOUT_FILENO}},
                                          .parent_death_signal = SIGKILL});
  pipe.write_end.reset();
  std::string output = os::read_to_end(pipe.read_end.get());
  if (const os::ProcessExit exit = helper.wait_for_exit();
      exit.exit_code != 0 || exit.signal_number != 0) {
    throw std::runtime_error(fmt::format("{} failed with exit code {}, signal {}", path,
                                         exit.exit_code, exit.signal_number));
  }
  return output;
}

}  // namespace banyan
