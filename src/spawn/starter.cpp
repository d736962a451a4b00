#include "spawn/starter.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <csignal>
#include <deque>
#include <sstream>

#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/process/environment.hpp"
#include "os/process/process.hpp"
#include "spawn/daemon_command.hpp"
#include "wire/frame.hpp"

namespace banyan::spawn {
namespace {

// Only the end of stderr is reported, because a banner may precede the error.
constexpr size_t kMaxStderrSize = 8192;
constexpr size_t kMaxReportedSize = 1024;
constexpr size_t kMaxStderrLineCount = 3;
constexpr size_t kPipeCapacity = 65536;
// The lines that ssh -v adds.
constexpr auto kLogPrefixes = std::to_array<std::string_view>(
    {"debug1: ", "OpenSSH_", "Authenticated to ", "Transferred: ", "Bytes per second: "});
// With ForkAfterAuthentication, ssh's child reads stdin after ssh has exited.
constexpr std::chrono::milliseconds kUnreadTicketTimeout{3000};
constexpr std::chrono::milliseconds kTicketPollInterval{20};

std::string join_last_lines(const std::string& text) {
  std::deque<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) {
    std::ranges::replace(line, '\t', ' ');
    std::erase_if(line, [](unsigned char character) { return std::iscntrl(character) != 0; });
    const auto is_prefix = [&](std::string_view prefix) { return line.starts_with(prefix); };
    if (!line.empty() && std::ranges::none_of(kLogPrefixes, is_prefix)) lines.push_back(line);
    if (lines.size() > kMaxStderrLineCount) lines.pop_front();
  }
  const std::string joined = fmt::format("{}", fmt::join(lines, "; "));
  return joined.substr(joined.size() - std::min(joined.size(), kMaxReportedSize));
}

// Kills a process group when this process dies. PR_SET_PDEATHSIG reaches only the direct child, not
// the children of a wrapper script. The group inherits the read end of a pipe, and the kernel sends
// that end's I/O signal, here SIGKILL, when the write end closes.
class GroupDeathSignal {
 public:
  GroupDeathSignal() = default;
  GroupDeathSignal(const GroupDeathSignal&) = delete;
  GroupDeathSignal& operator=(const GroupDeathSignal&) = delete;
  ~GroupDeathSignal() { ::fcntl(get_read_end(), F_SETFL, 0); }

  int get_read_end() const { return pipe_.read_end.get(); }

  void set_group(pid_t group_id, bool is_leader_only = false) const {
    os::check_result(::fcntl(get_read_end(), F_SETOWN, is_leader_only ? group_id : -group_id),
                     "F_SETOWN");
    os::set_activity_signal(get_read_end(), SIGKILL);
  }

 private:
  os::Pipe pipe_ = os::create_pipe();
};

}  // namespace

// Outlives its Starter until the process is reaped.
class Starter::State : public std::enable_shared_from_this<State> {
 public:
  State(asio::io_context& context, Completion on_exit, LineHandler on_stderr_line,
        bool is_detachable)
      : exit_descriptor_(context),
        ticket_pipe_(context),
        stderr_pipe_(context),
        ticket_timer_(context),
        on_exit_(std::move(on_exit)),
        on_stderr_line_(std::move(on_stderr_line)),
        requires_read_ticket_(!on_stderr_line_),
        is_detachable_(is_detachable) {}

  void start_process(std::vector<std::string> command, std::vector<std::string> environment,
                     const Frame& ticket) {
    program_ = command.at(0);
    try {
      spawn_process(std::move(command), std::move(environment), ticket);
    } catch (const std::exception& error) {
      ticket_pipe_.close();
      asio::post(stderr_pipe_.get_executor(),
                 [self = shared_from_this(), failure = describe_error(error)] {
                   self->report_exit(failure);
                 });
      return;
    }
    wait_for_stderr();
    wait_for_exit();
  }

  void kill_process() {
    on_exit_ = nullptr;
    on_stderr_line_ = nullptr;
    if (process_ && !is_detached_) process_->signal_group(SIGKILL);
  }

  void detach_process() {
    is_detached_ = true;
    death_signal_.reset();
  }

  void set_group_killed_at_death(bool is_group_killed) const {
    if (process_ && death_signal_) death_signal_->set_group(process_->get_pid(), !is_group_killed);
  }

  // Only a process that is not reaped has its death signal.
  void kill_group_leader() {
    const bool is_unreaped = process_ && death_signal_;
    detach_process();
    if (is_unreaped) ::kill(process_->get_pid(), SIGKILL);
  }

 private:
  // The read end stays open, so that an early exit of the process raises no SIGPIPE.
  void write_ticket(const Frame& ticket) {
    const Bytes bytes = encode_frame(ticket);
    os::Pipe pipe = os::create_pipe();
    ticket_read_end_ = std::move(pipe.read_end);
    ticket_pipe_.assign(pipe.write_end.release());
    asio::async_write(ticket_pipe_, asio::buffer(bytes.data(), bytes.size()),
                      [self = shared_from_this(), bytes](asio::error_code, size_t) {
                        self->ticket_pipe_.close();
                        if (!self->requires_read_ticket_) self->ticket_read_end_.reset();
                      });
  }

  void spawn_process(std::vector<std::string> command, std::vector<std::string> environment,
                     const Frame& ticket) {
    write_ticket(ticket);
    os::Pipe stderr_pipe = os::create_pipe();
    stderr_pipe_.assign(stderr_pipe.read_end.release());
    stderr_pipe_.non_blocking(true);
    os::ProcessOptions options{.arguments = std::move(command),
                               .environment = std::move(environment),
                               .descriptors = {{ticket_read_end_.get(), STDIN_FILENO},
                                               {stderr_pipe.write_end.get(), STDERR_FILENO}}};
    options.executable = os::find_executable(program_, options.environment);
    // No other process can clear a parent-death signal.
    if (!is_detachable_) options.parent_death_signal = SIGKILL;
    if (options.arguments != make_daemon_command(program_)) {
      options.descriptors.push_back(
          {death_signal_.emplace().get_read_end(), os::kFirstFreeDescriptor});
    }
    process_ = os::spawn_process(options);
    const pid_t pid = process_->get_pid();
    if (death_signal_) death_signal_->set_group(pid);
    exit_descriptor_.assign(os::check_result(os::open_pidfd(pid).release(), "pidfd_open"));
  }

  std::string describe_error(const std::exception& error) const {
    return fmt::format("cannot execute {}: {}", program_, error.what());
  }

  void wait_for_stderr() {
    stderr_pipe_.async_wait(asio::posix::stream_descriptor::wait_read,
                            [self = shared_from_this()](asio::error_code error) {
                              if (!error && self->read_stderr()) self->wait_for_stderr();
                            });
  }

  // Returns whether more may follow.
  bool read_stderr() {
    std::array<char, kPipeCapacity> buffer;
    asio::error_code error;
    const size_t line_begin = stderr_text_.rfind('\n') + 1;
    stderr_text_.append(buffer.data(), stderr_pipe_.read_some(asio::buffer(buffer), error));
    if (on_stderr_line_) report_lines(std::string_view(stderr_text_).substr(line_begin));
    stderr_text_.erase(0, stderr_text_.size() - std::min(stderr_text_.size(), kMaxStderrSize));
    return !error || error == asio::error::would_block;
  }

  void report_lines(std::string_view text) const {
    for (size_t end = 0; (end = text.find('\n')) != std::string_view::npos;
         text.remove_prefix(end + 1)) {
      on_stderr_line_(text.substr(0, end));
    }
  }

  void wait_for_exit() {
    exit_descriptor_.async_wait(asio::posix::stream_descriptor::wait_read,
                                [self = shared_from_this()](asio::error_code error) {
                                  if (!error) self->handle_exit();
                                });
  }

  // Does not wait for the end of stderr, which an ssh control master may keep open.
  void handle_exit() {
    // asio reuses the state of a closed descriptor, with any event that was already queued for it.
    if (!os::wait_until_readable(exit_descriptor_.native_handle(), {})) {
      wait_for_exit();
      return;
    }
    read_stderr();
    stderr_pipe_.close();
    ticket_pipe_.close();
    death_signal_.reset();
    const os::ProcessExit exit = process_->wait_for_exit();
    if (exit.signal_number == 0 && exit.exit_code == 0) {
      wait_until_ticket_is_read(kUnreadTicketTimeout);
      return;
    }
    std::string failure =
        exit.signal_number != 0
            ? fmt::format("{} was killed by signal {}", program_, exit.signal_number)
            : fmt::format("{} exited with status {}", program_, exit.exit_code);
    if (const std::string lines = join_last_lines(stderr_text_); !lines.empty()) {
      failure += ": " + lines;
    }
    report_exit(failure);
  }

  void wait_until_ticket_is_read(std::chrono::milliseconds timeout) {
    int unread_size = 0;
    if (requires_read_ticket_ && on_exit_) ::ioctl(ticket_read_end_.get(), FIONREAD, &unread_size);
    if (unread_size == 0) {
      report_exit({});
    } else if (timeout.count() <= 0) {
      report_exit(fmt::format(
          "{} exited with status 0, but has not forwarded its stdin, as with ssh -f", program_));
    } else {
      ticket_timer_.expires_after(kTicketPollInterval);
      ticket_timer_.async_wait([self = shared_from_this(), timeout](asio::error_code error) {
        if (!error) self->wait_until_ticket_is_read(timeout - kTicketPollInterval);
      });
    }
  }

  void report_exit(const std::string& failure) {
    if (const Completion on_exit = std::exchange(on_exit_, nullptr)) on_exit(failure);
  }

  std::string program_;
  std::optional<os::Process> process_;
  std::optional<GroupDeathSignal> death_signal_;  // unless the process is `banyan daemon` itself
  asio::posix::stream_descriptor exit_descriptor_;
  os::FileDescriptor ticket_read_end_;
  asio::posix::stream_descriptor ticket_pipe_;
  asio::posix::stream_descriptor stderr_pipe_;
  asio::steady_timer ticket_timer_;
  std::string stderr_text_;
  Completion on_exit_;
  LineHandler on_stderr_line_;
  bool requires_read_ticket_;
  bool is_detachable_;
  bool is_detached_ = false;
};

Starter::Starter(asio::io_context& context, std::vector<std::string> command,
                 const wire::TicketT& ticket, Completion on_exit)
    : Starter(context, std::move(command), os::get_environment(), make_frame(ticket),
              std::move(on_exit), nullptr) {}

Starter::Starter(asio::io_context& context, std::vector<std::string> command,
                 std::vector<std::string> environment, const Frame& input, Completion on_exit,
                 LineHandler on_stderr_line, bool is_detachable)
    : state_(std::make_shared<State>(context, std::move(on_exit), std::move(on_stderr_line),
                                     is_detachable)) {
  state_->start_process(std::move(command), std::move(environment), input);
}

Starter::~Starter() { state_->kill_process(); }

void Starter::detach_process() { state_->detach_process(); }

void Starter::set_group_killed_at_death(bool is_group_killed) {
  state_->set_group_killed_at_death(is_group_killed);
}

void Starter::kill_group_leader() { state_->kill_group_leader(); }

}  // namespace banyan::spawn
