#include "daemon/inspection/stack_tracer.hpp"

#include <algorithm>
#include <array>
#include <csignal>
#include <sstream>

#include "os/io/io.hpp"
#include "os/process/environment.hpp"
#include "os/process/process.hpp"
#include "os/process/process_info.hpp"

namespace banyan {
namespace {

using std::chrono::steady_clock;

// A tracer cannot attach to a process in uninterruptible sleep. The other ranks must get their
// turn.
constexpr std::chrono::seconds kProcessTimeout{5};
constexpr size_t kMaxOutputSize = size_t{1} << 20;
constexpr size_t kMaxFrameCount = 24;
constexpr size_t kMaxNameSize = 120;
constexpr auto kLibraryPrefixes =
    std::to_array<std::string_view>({"MPI_", "PMPI_", "mpi_", "pmpi_", "PMI_", "PMIx_", "banyan_"});

// Neither tool may download symbols or run the program's scripts.
os::ProcessOptions make_tracer_options(pid_t pid) {
  os::ProcessOptions options{.environment = os::get_environment(), .parent_death_signal = SIGKILL};
  os::set_variable(options.environment, "DEBUGINFOD_URLS=");
  const std::string pid_text = std::to_string(pid);
  const std::array<std::vector<std::string>, 2> commands{
      {{"eu-stack", "-1", "-p", pid_text},
       {"gdb", "-nx", "-batch", "-iex", "set auto-load off", "-p", pid_text, "-ex",
        "backtrace 256"}}};
  for (const std::vector<std::string>& command : commands) {
    try {
      options.executable = os::find_executable(command.front(), options.environment);
    } catch (const std::system_error&) {
      continue;
    }
    options.arguments = command;
    return options;
  }
  throw std::runtime_error("neither eu-stack (elfutils) nor gdb is in the daemon's PATH");
}

std::string run_tracer(pid_t pid, steady_clock::time_point deadline) {
  os::ProcessOptions options = make_tracer_options(pid);
  const bool was_stopped = os::read_process_state(pid).letter == 'T';
  os::Pipe pipe = os::create_pipe();
  options.descriptors = {{pipe.write_end.get(), STDOUT_FILENO},
                         {pipe.write_end.get(), STDERR_FILENO}};
  os::Process tracer = os::spawn_process(options);
  pipe.write_end.reset();
  std::string text;
  std::array<char, 4096> buffer;
  ssize_t size = 1;  // 0 once the tracer has exited
  while (size > 0 && text.size() < kMaxOutputSize) {
    const auto timeout =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - steady_clock::now());
    if (timeout.count() <= 0 || !os::wait_until_readable(pipe.read_end.get(), timeout)) {
      text += "\nthe tracer timed out";
      break;
    }
    size = TEMP_FAILURE_RETRY(::read(pipe.read_end.get(), buffer.data(), buffer.size()));
    text.append(buffer.data(), std::max<ssize_t>(size, 0));
  }
  tracer.signal_group(SIGKILL);
  tracer.wait_for_exit();
  // A killed tracer leaves behind the SIGSTOP with which it has attached, pending or delivered.
  if (size != 0 && !was_stopped) ::kill(pid, SIGCONT);
  return text;
}

// eu-stack: "#1  0x00007f50 solve(int)"; gdb: "#1  0x00007f50 in solve(int) () from /lib/x.so"
std::string get_function_name(const std::string& line) {
  std::istringstream stream(line);
  std::string word;
  stream >> word >> std::ws;
  if (stream.peek() == '0') stream >> word >> std::ws;
  std::string name;
  std::getline(stream, name);
  if (name.starts_with("in ")) name.erase(0, 3);
  name.resize(
      std::min({name.find(" ("), name.find(" [clone"), name.find('@'), name.size(), kMaxNameSize}));
  return name.empty() ? "??" : name;
}

bool is_library_call(std::string_view name) {
  return std::ranges::any_of(kLibraryPrefixes,
                             [&](std::string_view prefix) { return name.starts_with(prefix); });
}

}  // namespace

RankStack parse_stack(std::string_view text) {
  RankStack stack;
  std::istringstream stream{std::string(text)};
  for (std::string line; std::getline(stream, line);) {
    if (line.starts_with('#')) {
      stack.frames.push_back(get_function_name(line));
    } else if (!line.empty() && stack.error.find("ptrace:") == std::string::npos) {
      stack.error = line.substr(0, 2 * kMaxNameSize);
    }
  }
  std::vector<std::string>& frames = stack.frames;
  if (frames.empty()) {
    // Equal errors of different processes form one group.
    std::erase_if(stack.error, [](char character) { return character >= '0' && character <= '9'; });
    return stack;
  }
  stack.error.clear();
  if (const auto main = std::ranges::find(frames, "main"); main != frames.end()) {
    frames.erase(main + 1, frames.end());
  }
  // A program's own function may have such a prefix too, so only the innermost calls count.
  auto call = std::ranges::find_if(frames, is_library_call);
  if (call != frames.end()) frames.erase(frames.begin(), call);
  frames.resize(std::min(frames.size(), kMaxFrameCount));
  return stack;
}

RankStack trace_stack(pid_t pid, steady_clock::time_point deadline) {
  const auto now = steady_clock::now();
  if (now >= deadline) return {.error = "the node ran out of time"};
  try {
    return parse_stack(run_tracer(pid, std::min(deadline, now + kProcessTimeout)));
  } catch (const std::runtime_error& error) {
    return {.error = error.what()};
  }
}

}  // namespace banyan
