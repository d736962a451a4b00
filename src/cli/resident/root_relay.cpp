#include "cli/resident/root_relay.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "cli/text/diagnostic.hpp"
#include "core/admission/client_timing.hpp"
#include "core/admission/submitter.hpp"
#include "net/local/frame_stream.hpp"
#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/process/describe_exception.hpp"

namespace banyan::cli {
namespace {

class RootRelay {
 public:
  RootRelay(TreeClient& tree, const wire::SubmitOptionsT& options, bool holds_jobs,
            os::FileDescriptor socket);

 private:
  void forward_to_root(const Frame& frame);
  void forward_to_launcher(const Frame& frame);
  void handle_commit();
  void send_heartbeat();

  bool is_acceptance_pending_;
  uint64_t output_frame_count_ = 0;
  Submitter submitter_;
  net::FrameStream launcher_;
  Timer heartbeat_timer_;
};

RootRelay::RootRelay(TreeClient& tree, const wire::SubmitOptionsT& options, bool holds_jobs,
                     os::FileDescriptor socket)
    : is_acceptance_pending_(holds_jobs),
      submitter_(tree.get_scheduler(), tree.get_connection(), options,
                 {.on_frame = std::bind_front(&RootRelay::forward_to_launcher, this),
                  .on_committed = [this] { handle_commit(); }}),
      launcher_(tree.get_context(), std::move(socket),
                {.on_frame = std::bind_front(&RootRelay::forward_to_root, this),
                 .on_closed = [] { ::_exit(0); }}),
      heartbeat_timer_(tree.get_scheduler()) {
  submitter_.set_jobs_held(holds_jobs);
  send_heartbeat();
}

void RootRelay::handle_commit() {
  if (std::exchange(is_acceptance_pending_, false)) {
    launcher_.send_frame(make_frame(wire::SubmissionAcceptedT{}));
  }
}

void RootRelay::forward_to_root(const Frame& frame) {
  if (frame.type == kFrameType<wire::ReleaseJobs>) {
    submitter_.set_jobs_held(false);
    return;
  }
  if (const auto* written = get_header<wire::OutputWritten>(frame)) {
    if (written->frame_count() == output_frame_count_) submitter_.set_output_paused(false);
    return;
  }
  submitter_.send_request(frame);
  // After a second termination signal the launcher does not wait for a search.
  const auto* abort = get_header<wire::AbortJob>(frame);
  if (abort != nullptr && abort->signal_number() == SIGKILL) heartbeat_timer_.cancel();
}

void RootRelay::forward_to_launcher(const Frame& frame) {
  launcher_.send_frame(frame);
  if (frame.type != kFrameType<wire::RankOutput>) return;
  // A job's result follows its receipts, and so any error of the launcher's writes.
  ++output_frame_count_;
  submitter_.set_output_paused(true);
}

// The Submitter decides when the tree is lost.
void RootRelay::send_heartbeat() {
  heartbeat_timer_.start(client_timing::kHeartbeatInterval, [this] {
    if (launcher_.get_queued_bytes() == 0) launcher_.send_frame(make_frame(wire::RootHeartbeatT{}));
    send_heartbeat();
  });
}

}  // namespace

ForkedRoot fork_root_relay(TreeClient& tree, const wire::SubmitOptionsT& options, bool holds_jobs) {
  auto [launcher_socket, relay_socket] = os::create_socket_pair();
  const pid_t pid = os::check_result(::fork(), "cannot fork the relay to the root");
  if (pid != 0) return {pid, std::move(launcher_socket)};
  try {
    ::setsid();
    launcher_socket = {};
    const os::FileDescriptor null_device(::open("/dev/null", O_RDWR));
    ::dup2(null_device.get(), STDIN_FILENO);
    ::dup2(null_device.get(), STDOUT_FILENO);
    tree.get_context().notify_fork(asio::execution_context::fork_child);
    const RootRelay relay(tree, options, holds_jobs, std::move(relay_socket));
    tree.get_context().run();
  } catch (const std::exception& error) {
    print_diagnostic("banyan: the relay to the root: {}\n", os::describe_exception(error));
  }
  ::_exit(kLaunchFailureStatus);
}

}  // namespace banyan::cli
