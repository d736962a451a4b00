#include "node.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <future>
#include <list>
#include <memory>
#include <random>
#include <thread>
#include <utility>

#include "posix.hpp"

namespace floor_probe {
namespace {

constexpr size_t kChunkBytes = 256 << 10;
constexpr size_t kHugePageBytes = 2 << 20;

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

  void send_stream(int socket_fd, size_t byte_count, bool uses_sendfile) const {
    for (size_t remaining = byte_count; remaining > 0;) {
      const size_t size = std::min(remaining, kChunkBytes);
      off_t offset = 0;
      remaining -= check_transfer(uses_sendfile ? sendfile(socket_fd, fd_, &offset, size)
                                                : write(socket_fd, words_.data(), size),
                                  "send");
    }
  }

 private:
  std::vector<uint64_t> words_;
  int fd_;
};

// The memory that holds one stream. Writers of a single file would contend for its lock.
class Destination {
 public:
  Destination() = default;
  Destination(const Destination&) = delete;
  Destination& operator=(const Destination&) = delete;
  ~Destination() {
    close(memory_fd_);
    if (mapping_size_ > 0) munmap(mapping_, mapping_size_);
  }

  // Returns the number of stored bytes.
  size_t receive_stream(int socket_fd, size_t byte_count, Method method) {
    if (method == Method::kHugePages) return receive_into_huge_pages(socket_fd, byte_count);
    if (method == Method::kSplice) {
      receive_with_splice(socket_fd, byte_count);
    } else {
      receive_with_write(socket_fd, byte_count);
    }
    return check_call(lseek(memory_fd_, 0, SEEK_END), "lseek");
  }

 private:
  // One copy, and no page faults.
  void receive_with_splice(int socket_fd, size_t byte_count) const {
    const auto [read_fd, write_fd] = create_pipe();
    fcntl(write_fd, F_SETPIPE_SZ, kChunkBytes);  // may exceed the user's quota; any size works
    for (size_t remaining = byte_count; remaining > 0;) {
      size_t size =
          check_transfer(splice(socket_fd, nullptr, write_fd, nullptr, remaining, 0), "receive");
      remaining -= size;
      while (size > 0) {
        size -= check_transfer(splice(read_fd, nullptr, memory_fd_, nullptr, size, 0), "splice");
      }
    }
    close(read_fd);
    close(write_fd);
  }

  // Two copies, and no page faults.
  void receive_with_write(int socket_fd, size_t byte_count) const {
    std::vector<char> buffer(kChunkBytes);
    for (size_t offset = 0; offset < byte_count; offset += kChunkBytes) {
      const size_t size = std::min(kChunkBytes, byte_count - offset);
      read_exactly(socket_fd, buffer.data(), size);
      write_exactly(memory_fd_, buffer.data(), size);
    }
  }

  // One copy, and one page fault per 2 MiB. Anonymous memory needs no setting for shared huge
  // pages.
  size_t receive_into_huge_pages(int socket_fd, size_t byte_count) {
    mapping_size_ = byte_count + kHugePageBytes;
    mapping_ =
        mmap(nullptr, mapping_size_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping_ == MAP_FAILED) err(EXIT_FAILURE, "mmap");
    void* data = mapping_;
    size_t free_size = mapping_size_;
    std::align(kHugePageBytes, byte_count, data, free_size);
    madvise(data, byte_count, MADV_HUGEPAGE);
    read_exactly(socket_fd, data, byte_count);
    return byte_count;
  }

  int memory_fd_ = create_memory_file();
  void* mapping_ = nullptr;
  size_t mapping_size_ = 0;
};

class Node {
 public:
  Node(const Options& options, const std::vector<StreamPair>& streams)
      : options_(options), streams_(streams) {
    check_call(access(empty_program_.c_str(), X_OK), empty_program_.c_str());
  }

  NodeResult run_launch(const Command& command) {
    std::vector<std::jthread> senders;
    std::vector<std::future<size_t>> receivers;
    for (const StreamPair& stream : streams_) {
      const size_t byte_count = stream.get_byte_count(command.traffic);
      if (byte_count == 0) continue;
      senders.emplace_back(&Source::send_stream, &source_, stream.send_fd, byte_count,
                           command.method != Method::kWrite);
      receivers.push_back(std::async(std::launch::async, &Destination::receive_stream,
                                     &destinations_.emplace_back(), stream.receive_fd, byte_count,
                                     command.method));
    }
    NodeResult result{.process_count = options_.ranks_per_node};
    if (options_.program.empty()) {
      process_input_fd_ = start_processes(empty_program_, result.process_count, thread_count_);
    } else {
      execute_processes(options_.program, environ, result.process_count, thread_count_,
                        STDIN_FILENO, STDERR_FILENO);
      reap_processes(result.process_count);
    }
    for (auto& receiver : receivers) result.byte_count += receiver.get();
    result.end_time_s = get_time_s();
    return result;
  }

  NodeResult reset_state() {
    destinations_.clear();
    if (process_input_fd_ >= 0) {
      close(std::exchange(process_input_fd_, -1));
      reap_processes(options_.ranks_per_node);
    }
    return {};
  }

 private:
  const Options& options_;
  const std::vector<StreamPair>& streams_;
  const std::string empty_program_ =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("floor-empty-rank");
  const size_t thread_count_ =
      std::clamp<size_t>(get_core_count() / options_.nodes_per_host, 1, options_.ranks_per_node);
  const Source source_;
  std::list<Destination> destinations_;
  int process_input_fd_ = -1;
};

}  // namespace

void run_node(const Options& options, int control_fd, const std::vector<StreamPair>& streams) {
  Node node(options, streams);
  for (Command command;
       recv(control_fd, &command, sizeof command, MSG_WAITALL) == sizeof command;) {
    const NodeResult result = command.is_reset ? node.reset_state() : node.run_launch(command);
    write_exactly(control_fd, &result, sizeof result);
  }
}

}  // namespace floor_probe
