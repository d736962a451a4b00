// Declares the subcommands.
#include "cli/command_line.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <filesystem>

#include "cli/parsing/command_options.hpp"
#include "cli/parsing/options.hpp"
#include "cli/parsing/run_options.hpp"
#include "cli/run_command.hpp"
#include "cli/stdio/termination_signals.hpp"
#include "cli/text/diagnostic.hpp"
#include "core/base/types.hpp"
#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/process/describe_exception.hpp"
#include "spawn/agent.hpp"

namespace banyan::cli {
namespace {

CLI::App* add_agent_command(CLI::App& application, spawn::AgentOptions& options) {
  CLI::App* command =
      application.add_subcommand("agent", "Start daemons on this host for holders of a key");
  add_option(*command, "--port", "PORT", options.port, parse_port, "Port to listen on")->required();
  command->add_option("--key-file", options.key_file, "The key, readable only by its owner")
      ->type_name("FILE")
      ->required();
  command->add_option("--interface", options.interface, "Interface to listen on (default: all)")
      ->type_name("NAME|CIDR");
  return command;
}

int run_program(const std::string& command_name, std::span<const std::string> arguments,
                const EntryPoints& entry_points) {
  // Until a Launcher handles them, there is no rank to forward them to.
  for (const int signal_number : kForwardedSignals) std::signal(signal_number, SIG_IGN);
  auto request = parse_run_arguments(command_name, arguments);
  return request ? execute_run_command(std::move(*request), entry_points) : 0;
}

int run_subcommand(Arguments arguments, const EntryPoints& entry_points) {
  if (!arguments.empty() && arguments.front() == "run") {
    return run_program("banyan run", std::span(arguments).subspan(1), entry_points);
  }
  spawn::AgentOptions agent_options;
  CLI::App application("Launches parallel jobs along a tree of daemons.", "banyan");
  application.set_version_flag("--version", "banyan " BANYAN_VERSION);
  application.require_subcommand(0, 1);
  application.add_subcommand("run", "Run a program as a parallel job");
  TreeSubcommands tree_subcommands(application);
  const CLI::App* agent_command = add_agent_command(application, agent_options);

  try {
    application.parse(Arguments(arguments.rbegin(), arguments.rend()));
  } catch (const CLI::Success& request) {
    return application.exit(request);
  } catch (const CLI::ParseError& error) {
    if (!arguments.empty() && application.get_subcommands().empty()) {
      throw UsageError("\"{}\" is not a subcommand, such as run; see --help", arguments.front());
    }
    throw UsageError("{}; see --help", error.what());
  }

  if (agent_command->parsed()) return spawn::run_agent(agent_options);
  if (const auto status = tree_subcommands.execute_parsed_command(entry_points)) return *status;
  throw UsageError("a subcommand is required; see --help");
}

// Keeps sockets and files from taking the number of a standard stream that the caller has closed.
void open_standard_streams() {
  os::FileDescriptor descriptor(::open("/dev/null", O_RDWR));
  while (descriptor && descriptor.get() <= STDERR_FILENO) {
    descriptor = os::FileDescriptor(::dup(descriptor.release()));
  }
}

// exit() would ignore the error. stdio discards its buffer at a failed write, after which only
// ferror shows the failure.
void check_stdout() {
  os::check_result(std::fflush(stdout), "cannot write to stdout");
  if (std::ferror(stdout) != 0) throw std::runtime_error("cannot write to stdout");
  if (const int error_number = os::flush_file(STDOUT_FILENO)) {
    throw std::system_error(error_number, std::generic_category(), "cannot write to stdout");
  }
}

int run_and_report_errors(int argument_count, char** arguments, const EntryPoints& entry_points) {
  try {
    const std::string name = std::filesystem::path(arguments[0]).filename();
    const Arguments words(arguments + 1, arguments + argument_count);
    const bool is_alias =
        name.starts_with("mpiexec") || name.starts_with("mpirun") || name == "srun.banyan";
    const int exit_status =
        is_alias ? run_program(name, words, entry_points) : run_subcommand(words, entry_points);
    if (exit_status == 0) check_stdout();
    return exit_status;
  } catch (const UsageError& error) {
    print_diagnostic("banyan: {}\n", error.what());
    return kUsageErrorStatus;
  } catch (const ProgramError& error) {
    print_diagnostic("banyan: {}\n", error.what());
    return error.exit_status;
  } catch (const std::exception& error) {
    print_diagnostic("banyan: {}\n", os::describe_exception(error));
    return kLaunchFailureStatus;
  }
}

}  // namespace

int run_command_line(int argument_count, char** arguments, const EntryPoints& entry_points) {
  open_standard_streams();
  const int exit_status = run_and_report_errors(argument_count, arguments, entry_points);
  raise_received_interrupt(exit_status);
  return exit_status;
}

}  // namespace banyan::cli
