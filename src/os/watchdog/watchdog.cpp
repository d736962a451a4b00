#include "os/watchdog/watchdog.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <cstdio>
#include <string>

#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/io/temporary_path.hpp"
#include "os/process/descendants.hpp"
#include "os/process/descriptor_slots.hpp"
#include "os/process/process.hpp"
#include "os/process/resources.hpp"
#include "os/process/scheduler_signals.hpp"
#include "os/scheduling/cpu_wait.hpp"
#include "os/watchdog/descendant_suspension.hpp"
#include "os/watchdog/pipe_spool.hpp"
#include "os/watchdog/spool_recovery.hpp"
#include "wire/job_end.hpp"

namespace banyan::os {
namespace {

// Ends a daemon that freezes before it has set a deadline.
constexpr std::chrono::seconds kFirstDeadlineDelay{20};

// How long the recovery of output files may delay the exit messages, and then the exit.
constexpr std::chrono::milliseconds kRecoveryTimeoutBeforeReport{100};
constexpr std::chrono::seconds kRecoveryTimeout{2};

// From the daemon to the watchdog, which echoes kArm.
enum class Request : char { kArm, kReloadDeadline, kDismiss };

void send_request(int socket, Request request) {
  ::send(socket, &request, sizeof(request), MSG_NOSIGNAL | MSG_DONTWAIT);
}

// Returns nullopt if the peer has closed the socket.
std::optional<Request> receive_request(int socket) {
  Request request{};
  if (TEMP_FAILURE_RETRY(::recv(socket, &request, sizeof(request), 0)) <= 0) return std::nullopt;
  return request;
}

// A release is one packet: a byte of exit status, then the message.
constexpr size_t kMaxReleaseSize = 8192;

void send_release(int socket, int exit_status, std::string_view message) {
  const std::string release = static_cast<char>(exit_status) + std::string(message);
  ::send(socket, release.data(), std::min(release.size(), kMaxReleaseSize),
         MSG_NOSIGNAL | MSG_DONTWAIT);
}

[[noreturn]] void exit_with_start_error(int starter_socket, const std::system_error& error) {
  send_release(starter_socket, kLaunchFailureStatus,
               std::string("cannot start the daemon: ") + error.what());
  ::_exit(kLaunchFailureStatus);
}

[[noreturn]] void run_starter(int socket, pid_t intermediate_pid) {
  const StarterRelease release = receive_release(socket);
  if (intermediate_pid != 0) ::waitpid(intermediate_pid, nullptr, 0);
  if (!release.message.empty()) std::fprintf(stderr, "%s\n", release.message.c_str());
  ::_exit(release.exit_status);
}

void redirect_standard_streams() {
  const FileDescriptor null_device(check_result(::open("/dev/null", O_RDWR), "open /dev/null"));
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    check_result(::dup2(null_device.get(), stream), "dup2");
  }
}

FileDescriptor open_own_pidfd() {
  auto pidfd = open_pidfd(::getpid());
  check_result(pidfd.get(), "pidfd_open");
  return pidfd;
}

// With `needs_fork`, returns in a child once the caller has exited. The watchdog is thus reparented
// before the daemon exists. If that happened only at the starter's exit, the node that spawned the
// starter could already be armed, adopt this watchdog, and later kill it as a descendant.
void detach_from_starter(bool needs_fork) {
  const auto intermediate = needs_fork ? open_own_pidfd() : FileDescriptor();
  if (needs_fork && check_result(::fork(), "fork") != 0) ::_exit(EXIT_SUCCESS);
  check_result(::setsid(), "setsid");
  redirect_standard_streams();
  if (needs_fork) wait_until_readable(intermediate.get(), std::chrono::milliseconds(INT_MAX));
}

// Occupies closed standard descriptors, so that no later descriptor is mistaken for one.
void reserve_standard_descriptors() {
  while (true) {
    FileDescriptor null_device(check_result(::open("/dev/null", O_RDWR), "open /dev/null"));
    if (null_device.get() > STDERR_FILENO) return;
    null_device.release();
  }
}

void* map_shared_memory(size_t size_bytes) {
  void* memory =
      ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  return memory;
}

// Makes the kernel send SIGCONT to the caller when the peer writes to `socket` or closes it.
void continue_on_activity(int socket) {
  check_result(::fcntl(socket, F_SETOWN, ::getpid()), "F_SETOWN");
  set_activity_signal(socket, SIGCONT);
}

FileDescriptor open_termination_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  if (!is_in_slurm_job()) {
    for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) ::sigaddset(&signals, signal_number);
  }
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return FileDescriptor(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
}

struct SharedLease {
  std::atomic<Watchdog::Deadline> deadline{std::chrono::steady_clock::now() + kFirstDeadlineDelay};
  std::atomic<std::chrono::microseconds> kill_delay = std::chrono::microseconds::zero();
};
static_assert(decltype(SharedLease::deadline)::is_always_lock_free);

// No descendant runs without a lease. They are stopped while the daemon gets time to renew it:
// after a suspension of this process, for its kill_delay, and while it waits for a CPU. Then the
// node ends.
class LeaseEnforcer {
 public:
  LeaseEnforcer(pid_t daemon_pid, const SharedLease& lease)
      : daemon_pid_(daemon_pid), lease_(lease) {}

  // Returns the time until the next call, or nullopt if the node must end.
  std::optional<std::chrono::milliseconds> enforce_lease() {
    // The clock is read first: a pause between the two reads must not expire an extended lease.
    const SuspensionGrace::Time now = get_time();
    const Watchdog::Deadline::duration remaining_time = lease_.deadline.load() - now;
    const bool has_grace = now < grace_.update_end_time(now);
    if (remaining_time.count() > 0) {
      suspension_.continue_descendants();
      expiry_cpu_time_.reset();
      return get_timeout(remaining_time);
    }
    const bool has_stopped_process = suspension_.stop_descendants();
    // A scheduler may continue the processes in any order.
    if (has_grace) return kPollInterval;
    // A daemon that has run since the first read has updated kill_delay.
    if (now >= get_kill_time() && !is_daemon_starved() && now >= get_kill_time()) {
      return std::nullopt;
    }
    if (has_stopped_process) return kPollInterval;  // it may have forked
    // The polls of many watchdogs must not keep a machine overloaded.
    const auto overdue_time = now - lease_.deadline.load();
    return get_timeout(std::max(
        {get_kill_time() - now, overdue_time / 2, Watchdog::Deadline::duration(kPollInterval)}));
  }

 private:
  static constexpr std::chrono::milliseconds kPollInterval{10};

  static SuspensionGrace::Time get_time() {
    return std::chrono::floor<std::chrono::microseconds>(std::chrono::steady_clock::now());
  }

  static std::chrono::milliseconds get_timeout(Watchdog::Deadline::duration delay) {
    return std::chrono::ceil<std::chrono::milliseconds>(
        std::min<Watchdog::Deadline::duration>(delay, SuspensionGrace::kUpdateInterval));
  }

  Watchdog::Deadline get_kill_time() const {
    return lease_.deadline.load() + lease_.kill_delay.load() + kPollInterval;
  }

  // One that has had kMaxCpuTime since the first call without exiting is looping.
  bool is_daemon_starved() {
    constexpr std::chrono::seconds kMaxCpuTime{1};
    const std::chrono::microseconds cpu_time = read_cpu_time(daemon_pid_);
    if (!expiry_cpu_time_) expiry_cpu_time_ = cpu_time;
    return cpu_time < *expiry_cpu_time_ + kMaxCpuTime && has_runnable_thread(daemon_pid_);
  }

  pid_t daemon_pid_;
  const SharedLease& lease_;
  SuspensionGrace grace_{get_time()};
  std::optional<std::chrono::microseconds> expiry_cpu_time_;  // of the daemon
  DescendantSuspension suspension_;
};

// Returns when the daemon has exited, `lease` has ended or a termination signal has arrived.
// Exits on kDismiss.
void supervise_daemon(pid_t daemon_pid, int socket, const SharedLease& lease,
                      SpoolRecovery& recovery) {
  const auto daemon = open_pidfd(daemon_pid);
  const auto signals = open_termination_signals();
  if (!daemon || !signals) return;
  std::array<pollfd, 4> events{{{daemon.get(), POLLIN, 0},
                                {signals.get(), POLLIN, 0},
                                {socket, POLLIN, 0},
                                {recovery.get_socket(), POLLIN, 0}}};
  auto& [daemon_event, signal_event, socket_event, spool_event] = events;
  LeaseEnforcer enforcer(daemon_pid, lease);
  while (const auto timeout = enforcer.enforce_lease()) {
    if (::poll(events.data(), events.size(), static_cast<int>(timeout->count())) <= 0) continue;
    if (daemon_event.revents != 0 || signal_event.revents != 0) return;
    if (spool_event.revents != 0) {
      spool_event.fd = -1;
      recovery.start_receiving();
    }
    if (socket_event.revents == 0) continue;
    const auto request = receive_request(socket);
    if (!request) socket_event.fd = -1;
    if (request == Request::kDismiss) ::_exit(EXIT_SUCCESS);
    if (request == Request::kArm) {
      become_subreaper();
      send_request(socket, Request::kArm);
    }
  }
}

void clean_up_node() {
  kill_descendants();
  remove_temporary_paths();
}

}  // namespace

struct Watchdog::SharedState {
  bool has_lease() const { return std::chrono::steady_clock::now() < lease.deadline.load(); }

  // After the lease's expiry nobody waits for a message, and the network has probably failed.
  void report_exit() const {
    if (!are_exit_messages_suppressed && has_lease()) send_exit_messages(exit_messages);
  }

  SharedLease lease;
  std::atomic<bool> are_exit_messages_suppressed = false;
  ExitMessages exit_messages;  // if the daemon is killed during an update, one may be invalid
};

StarterRelease receive_release(int socket) {
  std::array<char, kMaxReleaseSize> packet;
  const ssize_t size = TEMP_FAILURE_RETRY(::recv(socket, packet.data(), packet.size(), 0));
  if (size <= 0) return {kLaunchFailureStatus, "the daemon exited before it contacted its parent"};
  return {static_cast<uint8_t>(packet[0]), {packet.begin() + 1, packet.begin() + size}};
}

Watchdog Watchdog::start(Options options) {
  reserve_standard_descriptors();
  std::signal(SIGCHLD, SIG_DFL);  // an inherited SIG_IGN would discard exit statuses
  auto [starter_end, daemon_end] = create_socket_pair(SOCK_SEQPACKET);
  if (const pid_t pid = check_result(::fork(), "fork"); pid != 0) {
    daemon_end.reset();
    run_starter(starter_end.get(), options.may_descend_from_daemon ? pid : 0);
  }
  starter_end.reset();
  try {
    detach_from_starter(options.may_descend_from_daemon);
    return fork_daemon(daemon_end, /*is_armed=*/!options.may_execute_starters);
  } catch (const std::system_error& error) {
    exit_with_start_error(daemon_end.get(), error);
  }
}

Watchdog Watchdog::start_in_caller(FileDescriptor starter_socket) {
  try {
    redirect_standard_streams();
    return fork_daemon(starter_socket, /*is_armed=*/true);
  } catch (const std::system_error& error) {
    exit_with_start_error(starter_socket.get(), error);
  }
}

Watchdog Watchdog::fork_daemon(FileDescriptor& starter_socket, bool is_armed) {
  if (is_armed) become_subreaper();
  auto* shared_state = new (map_shared_memory(sizeof(SharedState))) SharedState;
  share_temporary_paths();
  auto watchdog_pidfd = open_own_pidfd();
  auto [watchdog_end, daemon_end] = create_socket_pair();
  auto [recovery_end, spool_end] = create_socket_pair(SOCK_SEQPACKET);
  continue_on_activity(watchdog_end.get());
  if (const pid_t pid = check_result(::fork(), "fork"); pid != 0) {
    starter_socket.reset();
    daemon_end.reset();
    ::prctl(PR_SET_NAME, "banyan-watchdog");
    spool_end.reset();
    SpoolRecovery recovery(std::move(recovery_end),
                           [shared_state] { return shared_state->has_lease(); });
    supervise_daemon(pid, watchdog_end.get(), shared_state->lease, recovery);
    kill_descendants();
    recovery.finish_recovery();
    remove_temporary_paths();
    recovery.wait_for_recovery(kRecoveryTimeoutBeforeReport);
    shared_state->report_exit();
    recovery.wait_for_recovery(kRecoveryTimeout);
    ::_exit(EXIT_SUCCESS);
  }
  recovery_end.reset();
  PipeSpool::set_watchdog_socket(std::move(spool_end));
  continue_on_activity(daemon_end.get());
  raise_descriptor_limit();
  reserve_low_descriptors();
  return {std::move(starter_socket), std::move(daemon_end), std::move(watchdog_pidfd), shared_state,
          is_armed};
}

Watchdog::Watchdog(FileDescriptor starter_socket, FileDescriptor watchdog_socket,
                   FileDescriptor watchdog_pidfd, SharedState* shared_state, bool is_armed)
    : starter_socket_(std::move(starter_socket)),
      watchdog_socket_(std::move(watchdog_socket)),
      watchdog_pidfd_(std::move(watchdog_pidfd)),
      shared_state_(shared_state),
      is_armed_(is_armed) {}

Watchdog::~Watchdog() { clean_up_node(); }

void Watchdog::release_starter(int exit_status, std::string_view message) {
  if (!starter_socket_) return;
  send_release(starter_socket_.get(), exit_status, message);
  starter_socket_.reset();
}

void Watchdog::become_subreapers() {
  become_subreaper();
  if (std::exchange(is_armed_, true)) return;
  send_request(watchdog_socket_.get(), Request::kArm);
  receive_request(watchdog_socket_.get());
}

void Watchdog::extend_lease(Deadline deadline) {
  // The watchdog sleeps until the deadline that it last read, then reads it again.
  const Deadline old_deadline = shared_state_->lease.deadline.exchange(deadline);
  const Deadline now = std::chrono::steady_clock::now();
  if (deadline < old_deadline || (old_deadline < now && now < deadline)) {
    send_request(watchdog_socket_.get(), Request::kReloadDeadline);
  }
}

void Watchdog::set_kill_delay(std::chrono::microseconds delay) {
  shared_state_->lease.kill_delay = delay;
}

void Watchdog::set_exit_messages(const ExitMessages& messages) {
  shared_state_->exit_messages = messages;
}

void Watchdog::suppress_exit_messages() { shared_state_->are_exit_messages_suppressed = true; }

FileDescriptor Watchdog::open_death_descriptor() const {
  return FileDescriptor(check_result(::fcntl(watchdog_pidfd_.get(), F_DUPFD_CLOEXEC, 0), "dup"));
}

void Watchdog::dismiss() {
  clean_up_node();
  const bool has_child = ::waitpid(-1, nullptr, WNOHANG | __WALL) >= 0;
  if (!has_child) send_request(watchdog_socket_.get(), Request::kDismiss);
}

void Watchdog::exit_without_watchdog(int exit_status) {
  clean_up_node();
  shared_state_->report_exit();
  ::_exit(exit_status);
}

void Watchdog::exit_daemon(int exit_status) {
  clean_up_node();
  ::_exit(exit_status);
}

}  // namespace banyan::os
