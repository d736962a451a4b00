// floor-probe: measures a lower bound for launch and wireup, with one instance on each machine.
//
// All instances execute the same fixed sequence of phases. For each phase, a start byte travels
// down the control tree, every machine times its own nodes, and the results travel up.
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <iterator>
#include <thread>

#include "connections.hpp"
#include "node.hpp"
#include "posix.hpp"
#include "report.hpp"

namespace floor_probe {
namespace {

constexpr int kUsageExitStatus = 2;
constexpr char kStartAfterPause = 'p';
constexpr char kStartWithoutPause = 'n';
constexpr char kEndOfInput = '\0';

void define_options(CLI::App& app, Options& options, std::string& hosts_path) {
  app.add_option("--index", options.index, "This machine's index in --hosts, from 0")->required();
  app.add_option("--hosts", hosts_path, "One host name or IPv4 address per line")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("--port", options.port, "The TCP port of every instance")
      ->required()
      ->check(CLI::Range(1, 65535));
  app.add_option("--json", options.json_path, "A file to which index 0 writes the JSON report");
  app.add_option("--program", options.program,
                 "Replaces the empty process, and is timed until its exit, with no transfer")
      ->check(CLI::ExistingFile);
  app.add_flag(
         "--interactive", options.is_interactive,
         "Runs --program once per byte on the stdin of index 0, and prints the seconds of the "
         "slowest machine and of the round trip. Byte 'n' omits the pause before the start")
      ->needs("--program");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes-per-host", options.nodes_per_host)->check(CLI::Range(1, 16384));
  app.add_option("--ppn", options.ranks_per_node, "Ranks per node")->check(CLI::Range(1, 4096));
  app.add_option("--value-size", options.value_size, "Bytes per rank")
      ->check(CLI::Range(0, 1 << 20));
  app.add_option("--repeats", options.repeat_count)->check(CLI::Range(1, 1000));
  app.add_option("--timeout", options.timeout_s, "Seconds for the whole run")
      ->check(CLI::Range(1, 86400));
  app.add_option("--patterns", options.patterns, "Those of banyan-bench; each gets a floor")
      ->delimiter(',')
      ->check(CLI::IsMember(list_pattern_names()));
  app.add_option("--read-count", options.read_count)->check(CLI::Range(0, 1 << 20));
  app.add_option("--reader-interval", options.reader_interval)->check(CLI::PositiveNumber);
}

Options parse_options(int argc, char** argv) {
  CLI::App app("Measures a lower bound for launch and wireup. Start one instance per machine.");
  Options options;
  std::string hosts_path;
  define_options(app, options, hosts_path);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::exit(app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitStatus);
  }
  std::ifstream hosts_file(hosts_path);
  if (!hosts_file) err(kUsageExitStatus, "cannot read %s", hosts_path.c_str());
  options.hosts.assign(std::istream_iterator<std::string>(hosts_file), {});
  if (options.index >= options.hosts.size()) {
    errx(kUsageExitStatus, "--index is %zu, but --hosts has %zu hosts", options.index,
         options.hosts.size());
  }
  if (!options.program.empty()) options.patterns.clear();
  return options;
}

void check_memory(const Options& options, size_t bytes_per_node) {
  const size_t memory_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  if (bytes_per_node <= memory_bytes / 10 * 9 / options.nodes_per_host) return;
  errx(kUsageExitStatus, "%zu nodes with %zu bytes each exceed 90%% of this machine's memory",
       options.nodes_per_host, bytes_per_node);
}

// By index in options.patterns.
std::vector<Traffic> plan_traffic(const Options& options) {
  // Counting the reads of a table that cannot fit may take minutes.
  if (std::ranges::count(options.patterns, "table") > 0) {
    check_memory(options, options.get_table_bytes());
  }
  std::vector<Traffic> traffic;
  for (const std::string& pattern : options.patterns) {
    traffic.push_back(compute_traffic(options, pattern));
    check_memory(options, traffic.back().remote_bytes + traffic.back().local_bytes);
  }
  return traffic;
}

void exit_on_timeout(int) {
  constexpr std::string_view kMessage = "floor-probe: --timeout expired\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  _exit(EXIT_FAILURE);
}

void raise_descriptor_limit() {
  rlimit limit{};
  check_call(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_call(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

// Renumbers fds from 3 upward and closes all others. Every spawn copies the descriptor table up to
// the highest open descriptor.
void compact_descriptors(std::vector<int*> fds) {
  std::ranges::sort(fds, {}, [](const int* fd) { return *fd; });
  int next_fd = STDERR_FILENO + 1;
  for (int* fd : fds) *fd = check_call(dup2(*fd, next_fd++), "dup2");
  closefrom(next_fd);
}

// Returns the node's control socket.
int fork_node(const Options& options, size_t node_index, std::vector<StreamPair> streams) {
  int control_fds[2];
  check_call(socketpair(AF_UNIX, SOCK_STREAM, 0, control_fds), "socketpair");
  if (check_call(fork(), "fork") > 0) {
    close(control_fds[1]);
    return control_fds[0];
  }
  check_call(prctl(PR_SET_PDEATHSIG, SIGKILL), "prctl");
  std::erase_if(streams, [&](const StreamPair& stream) { return stream.node_index != node_index; });
  std::vector<int*> fds{&control_fds[1]};
  for (StreamPair& stream : streams) fds.insert(fds.end(), {&stream.send_fd, &stream.receive_fd});
  compact_descriptors(fds);
  run_node(options, control_fds[1], streams);
  _exit(EXIT_SUCCESS);
}

void gather_results(const Options& options, const Connections& connections,
                    std::vector<MachineResult>& results) {
  for (const int fd : connections.child_fds) {
    uint64_t result_count = 0;
    read_exactly(fd, &result_count, sizeof result_count);
    if (result_count > options.hosts.size()) errx(EXIT_FAILURE, "received more results than hosts");
    const size_t offset = results.size();
    results.resize(offset + result_count);
    read_exactly(fd, results.data() + offset, result_count * sizeof(MachineResult));
  }
  if (options.index == 0) return;
  const uint64_t result_count = results.size();
  write_exactly(connections.parent_fd, &result_count, sizeof result_count);
  write_exactly(connections.parent_fd, results.data(), result_count * sizeof(MachineResult));
}

// Returns the start_byte of index 0.
char broadcast_start_byte(const Options& options, const Connections& connections, char start_byte) {
  if (options.index > 0) read_exactly(connections.parent_fd, &start_byte, 1);
  for (const int fd : connections.child_fds) write_exactly(fd, &start_byte, 1);
  // Lets the start byte reach every machine before the load can delay it.
  if (start_byte != kStartWithoutPause) std::this_thread::sleep_for(std::chrono::milliseconds(50));
  return start_byte;
}

// Returns the results of this machine's subtree.
std::vector<MachineResult> time_phase(const Options& options, const Connections& connections,
                                      const std::vector<int>& node_fds, const Command& command) {
  const double start_time_s = get_time_s();
  for (const int fd : node_fds) write_exactly(fd, &command, sizeof command);
  MachineResult machine{.host_index = options.index};
  for (const int fd : node_fds) {
    NodeResult node;
    read_exactly(fd, &node, sizeof node);
    machine.duration_s = std::max(machine.duration_s, node.end_time_s - start_time_s);
    machine.process_count += node.process_count;
    machine.byte_count += node.byte_count;
  }
  std::vector results{machine};
  gather_results(options, connections, results);
  return results;
}

std::vector<Sample> collect_samples(const Options& options, const Connections& connections,
                                    const std::vector<int>& node_fds,
                                    const std::vector<Traffic>& traffic) {
  const auto time_launch = [&](const Command& command) {
    broadcast_start_byte(options, connections, kStartAfterPause);
    auto results = time_phase(options, connections, node_fds, command);
    // Processes exit only when every machine has finished.
    broadcast_start_byte(options, connections, kStartWithoutPause);
    time_phase(options, connections, node_fds, {.is_reset = true});
    return results;
  };
  std::vector<Sample> samples;
  for (size_t repeat = 0; repeat < options.repeat_count; ++repeat) {
    samples.push_back({.machines = time_launch({})});
    for (size_t pattern = 0; pattern < traffic.size(); ++pattern) {
      for (size_t method = 0; method < kMethodNames.size(); ++method) {
        samples.push_back(
            {options.patterns[pattern], kMethodNames[method],
             time_launch({.method = static_cast<Method>(method), .traffic = traffic[pattern]})});
      }
    }
  }
  return samples;
}

void run_interactively(const Options& options, const Connections& connections,
                       const std::vector<int>& node_fds) {
  while (true) {
    char start_byte = kEndOfInput;
    if (options.index == 0) check_call(read(STDIN_FILENO, &start_byte, 1), "read");
    const double start_time_s = get_time_s();
    if (broadcast_start_byte(options, connections, start_byte) == kEndOfInput) return;
    const auto results = time_phase(options, connections, node_fds, {});
    if (options.index > 0) continue;
    dprintf(STDOUT_FILENO, "%.6f %.6f\n",
            std::ranges::max(results, {}, &MachineResult::duration_s).duration_s,
            get_time_s() - start_time_s);
  }
}

void run_probe(const Options& options) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGALRM, exit_on_timeout);
  alarm(options.timeout_s);
  raise_descriptor_limit();
  const std::vector<Traffic> traffic = plan_traffic(options);
  const Connections connections = open_connections(options);
  std::vector<int> node_fds(options.nodes_per_host);
  for (size_t index = 0; index < node_fds.size(); ++index) {
    node_fds[index] = fork_node(options, index, connections.streams);
  }
  std::vector<Sample> samples;
  if (options.is_interactive) {
    run_interactively(options, connections, node_fds);
  } else {
    samples = collect_samples(options, connections, node_fds, traffic);
  }
  for (const int fd : node_fds) close(fd);
  for (size_t index = 0; index < node_fds.size(); ++index) check_call(wait(nullptr), "wait");
  if (options.index == 0 && !samples.empty()) print_report(options, samples);
}

}  // namespace
}  // namespace floor_probe

int main(int argc, char** argv) { floor_probe::run_probe(floor_probe::parse_options(argc, argv)); }
