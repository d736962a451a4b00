#include "daemon/rank_environment/task_prolog.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <sstream>

#include "os/io/io.hpp"
#include "os/process/environment.hpp"

namespace banyan {
namespace {

// The daemon reads the rank's stdout only after the spawn, so the text must fit into the pipe.
constexpr size_t kMaxPrintedSize = PIPE_BUF;
constexpr size_t kMaxOutputSize = size_t{1} << 20;

// Returns at the prolog's exit, even if a background process has inherited the pipe.
std::string read_output(os::Process& prolog, int descriptor, const std::stop_token& stop_token) {
  constexpr std::chrono::milliseconds kPollInterval{20};
  std::string output;
  std::array<char, PIPE_BUF> buffer;
  bool is_open = true;
  while (output.size() <= kMaxOutputSize && !stop_token.stop_requested()) {
    const bool has_exited = prolog.poll_exit().has_value();
    if (is_open && os::wait_until_readable(
                       descriptor, has_exited ? std::chrono::milliseconds{} : kPollInterval)) {
      const ssize_t size = ::read(descriptor, buffer.data(), buffer.size());
      is_open = size > 0;
      if (is_open) output.append(buffer.data(), size);
    } else if (has_exited) {
      return output;
    } else if (!is_open) {
      os::wait_until_readable(prolog.get_pidfd(), kPollInterval);
    }
  }
  prolog.signal_group(SIGKILL);
  prolog.wait_for_exit();
  if (stop_token.stop_requested()) throw std::runtime_error("the job has ended");
  throw std::runtime_error(fmt::format("it prints more than {} bytes", kMaxOutputSize));
}

// Returns the text to print.
std::string apply_output(const std::string& output, std::vector<std::string>& environment) {
  std::string printed_text;
  std::istringstream lines(output);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string command;
    std::string text;
    std::getline(words >> command >> std::ws, text);
    const std::string name = text.substr(0, text.find_first_of("= \t"));
    if (command == "export" && text.find('=') != std::string::npos) {
      os::set_variable(environment, name + text.substr(text.find('=')));
    } else if (command == "unset") {
      os::remove_variable(environment, name);
    } else if (command == "print") {
      printed_text += text + '\n';
    }
  }
  if (printed_text.size() > kMaxPrintedSize) {
    throw std::runtime_error(fmt::format("its print lines exceed {} bytes", kMaxPrintedSize));
  }
  return printed_text;
}

int find_descriptor(const os::ProcessOptions& options, int child_descriptor) {
  return std::ranges::find(options.descriptors, child_descriptor,
                           &os::DescriptorMapping::child_descriptor)
      ->parent_descriptor;
}

void run_task_prolog(const std::string& path, os::ProcessOptions& rank, os::DescriptorSlots& slots,
                     const std::stop_token& stop_token) try {
  std::ranges::copy(std::exchange(rank.shared_environment, {}),
                    std::back_inserter(rank.environment));
  os::Pipe pipe = os::create_pipe();
  os::ProcessOptions options = rank;
  options.executable = os::find_executable(path, rank.environment, rank.working_directory);
  options.arguments = {path};
  options.environment.emplace_back("SLURM_SCRIPT_CONTEXT=prolog_task");
  options.descriptors = {{pipe.write_end.get(), STDOUT_FILENO},
                         {find_descriptor(rank, STDERR_FILENO), STDERR_FILENO}};
  os::Process prolog = slots.spawn_process(std::move(options));
  pipe.write_end.reset();
  const std::string output = read_output(prolog, pipe.read_end.get(), stop_token);
  if (const os::ProcessExit exit = prolog.wait_for_exit();
      exit.exit_code != 0 || exit.signal_number != 0) {
    throw std::runtime_error(
        fmt::format("exit code {}, signal {}", exit.exit_code, exit.signal_number));
  }
  os::write_fully(find_descriptor(rank, STDOUT_FILENO), apply_output(output, rank.environment));
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format("the task prolog {} failed: {}", path, error.what()));
}

}  // namespace

void run_task_prologs(const std::string& paths, os::ProcessOptions& rank,
                      os::DescriptorSlots& slots, const std::stop_token& stop_token) {
  std::istringstream lines(paths);
  for (std::string path; std::getline(lines, path);) run_task_prolog(path, rank, slots, stop_token);
}

}  // namespace banyan
