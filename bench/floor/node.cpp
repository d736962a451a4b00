#include "node.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <random>
#include <thread>

#include "posix.hpp"

namespace floor_probe {
namespace {

constexpr size_t kChunkBytes = 256 << 10;

int create_memory_file() { return check_call(memfd_create("floor", MFD_CLOEXEC), "memfd_create"); }

std::array<int, 2> create_pipe() {
  std::array<int, 2> fds{};
  check_call(pipe2(fds.data(), O_CLOEXEC), "pipe");
  return fds;
}

size_t get_core_count() {
  cpu_set_t cores;
  check_call(sched_getaffinity(0, sizeof cores, &cores), "sched_getaffinity");
  return CPU_COUNT(&cores);
}

// vfork costs less than posix_spawn (journal/floor-probe.md).
[[gnu::noinline]] void start_process(const std::string& program, char** environment, int input_fd,
                                     int output_fd) {
  char* arguments[] = {const_cast<char*>(program.c_str()), nullptr};
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) {
    dup2(input_fd, STDIN_FILENO);
    dup2(output_fd, STDOUT_FILENO);
    execve(arguments[0], arguments, environment);
    _exit(EXIT_FAILURE);
  }
  check_call(pid, "vfork");
}

void execute_processes(const std::string& program, char** environment, size_t process_count,
                       size_t thread_count, int input_fd, int output_fd) {
  const auto spawn_share = [&](size_t first_index) {
    for (size_t index = first_index; index < process_count; index += thread_count) {
      start_process(program, environment, input_fd, output_fd);
    }
  };
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < thread_count; ++index) threads.emplace_back(spawn_share, index);
  spawn_share(0);
}

// Returns when all processes have reached main. They exit when the returned descriptor is closed.
int start_processes(const std::string& program, size_t process_count, size_t thread_count) {
  const auto input = create_pipe();
  const auto output = create_pipe();
  char* environment[] = {nullptr};
  execute_processes(program, environment, process_count, thread_count, input[0], output[1]);
  close(input[0]);
  close(output[1]);
  std::vector<char> notifications(process_count);
  read_exactly(output[0], notifications.data(), notifications.size());
  close(output[0]);
  return input[1];
}

void reap_processes(size_t process_count) {
  for (size_t index = 0; index < process_count; ++index) {
    int status = 0;
    check_call(wait(&status), "wait");
    if (status != 0) errx(EXIT_FAILURE, "a process failed with wait status %d", status);
  }
}

// One chunk of random bytes that is sent repeatedly. A real exchange cannot forward a value before
// it has arrived; without that dependency, the time is a lower bound for every topology.
class Source {
 public:
  Source() : words_(kChunkBytes / sizeof(uint64_t)), fd_(create_memory_file()) {
    std::ranges::generate(words_, std::mt19937_64(std::random_device()()));
    write_exactly(fd_, words_.data(), kChunkBytes);
  }

  void send_stream(const StreamPair& stream, bool uses_sendfile) const {
    for (size_t remaining = stream.byte_count; remaining > 0;) {
      const size_t size = std::min(remaining, kChunkBytes);
      off_t offset = 0;
      remaining -= check_transfer(uses_sendfile ? sendfile(stream.send_fd, fd_, &offset, size)
                                                : write(stream.send_fd, words_.data(), size),
                                  "send");
    }
  }

 private:
  std::vector<uint64_t> words_;
  int fd_;
};

// One copy, and no page faults.
void receive_with_splice(const StreamPair& stream, int memory_fd) {
  const auto [read_fd, write_fd] = create_pipe();
  fcntl(write_fd, F_SETPIPE_SZ, kChunkBytes);  // may exceed the user's quota; any size works
  for (size_t remaining = stream.byte_count; remaining > 0;) {
    size_t size = check_transfer(
        splice(stream.receive_fd, nullptr, write_fd, nullptr, remaining, 0), "receive");
    remaining -= size;
    while (size > 0) {
      size -= check_transfer(splice(read_fd, nullptr, memory_fd, nullptr, size, 0), "splice");
    }
  }
  close(read_fd);
  close(write_fd);
}

// Two copies, and no page faults.
void receive_with_write(const StreamPair& stream, int memory_fd) {
  std::vector<char> buffer(kChunkBytes);
  for (size_t offset = 0; offset < stream.byte_count; offset += kChunkBytes) {
    const size_t size = std::min(kChunkBytes, stream.byte_count - offset);
    read_exactly(stream.receive_fd, buffer.data(), size);
    write_exactly(memory_fd, buffer.data(), size);
  }
}

// Returns one memory file per stream, because writers of a single file contend for its lock.
std::vector<int> transfer_table(const Options& options, const Source& source,
                                const std::vector<StreamPair>& streams) {
  const auto receive_stream =
      options.receive_method == "splice" ? receive_with_splice : receive_with_write;
  std::vector<int> memory_fds;
  std::vector<std::jthread> threads;
  for (const StreamPair& stream : streams) {
    memory_fds.push_back(create_memory_file());
    threads.emplace_back(&Source::send_stream, &source, stream, options.send_method == "sendfile");
    threads.emplace_back(receive_stream, stream, memory_fds.back());
  }
  return memory_fds;
}

}  // namespace

void run_node(const Options& options, int control_fd, const std::vector<StreamPair>& streams) {
  const std::string program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("floor-empty-rank");
  const size_t spawn_thread_count =
      std::clamp<size_t>(get_core_count() / options.nodes_per_host, 1, options.ranks_per_node);
  check_call(access(program.c_str(), X_OK), program.c_str());
  const Source source;
  std::vector<int> memory_fds;
  int process_input_fd = -1;
  for (Phase phase{}; read(control_fd, &phase, sizeof phase) == sizeof phase;) {
    NodeResult result;
    switch (phase) {
      case Phase::kReset:
        std::ranges::for_each(memory_fds, close);
        memory_fds.clear();
        break;
      case Phase::kStartProcesses:
        if (options.program.empty()) {
          process_input_fd = start_processes(program, options.ranks_per_node, spawn_thread_count);
        } else {
          execute_processes(options.program, environ, options.ranks_per_node, spawn_thread_count,
                            STDIN_FILENO, STDERR_FILENO);
          reap_processes(options.ranks_per_node);
        }
        result.count = options.ranks_per_node;
        break;
      case Phase::kEndProcesses:
        if (!options.program.empty()) break;
        close(process_input_fd);
        reap_processes(options.ranks_per_node);
        break;
      case Phase::kTransferTable:
        memory_fds = transfer_table(options, source, streams);
        for (const int fd : memory_fds) result.count += check_call(lseek(fd, 0, SEEK_END), "lseek");
        break;
    }
    result.end_time_s = get_time_s();
    write_exactly(control_fd, &result, sizeof result);
  }
}

}  // namespace floor_probe
