#include "cli/resident/root_relay.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <csignal>
#include <filesystem>
#include <thread>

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
  RootRelay(TreeClient& tree, const wire::SubmitOptionsT& options, const OutputFiles& output_files,
            os::FileDescriptor socket);

 private:
  void forward_to_root(const Frame& frame);
  void forward_to_launcher(const Frame& frame);
  void start_truncation();
  void answer_truncation_requests();
  void send_heartbeat();

  TreeClient& tree_;
  const OutputFiles& output_files_;
  bool has_started_truncation_ = false;
  std::optional<std::string> truncation_error_;  // once it has ended; empty after a success
  std::set<JobId> jobs_awaiting_truncation_;
  uint64_t output_frame_count_ = 0;
  Submitter submitter_;
  net::FrameStream launcher_;
  Timer heartbeat_timer_;
};

RootRelay::RootRelay(TreeClient& tree, const wire::SubmitOptionsT& options,
                     const OutputFiles& output_files, os::FileDescriptor socket)
    : tree_(tree),
      output_files_(output_files),
      submitter_(tree.get_scheduler(), tree.get_connection(), options,
                 {.on_frame = std::bind_front(&RootRelay::forward_to_launcher, this)}),
      launcher_(tree.get_context(), std::move(socket),
                {.on_frame = std::bind_front(&RootRelay::forward_to_root, this),
                 .on_closed = [] { ::_exit(0); }}),
      heartbeat_timer_(tree.get_scheduler()) {
  send_heartbeat();
}

// A slow file system must not delay the heartbeats. Earlier jobs may have renamed or replaced the
// files since the submission, and a rank may do so before the launcher runs again, so the launcher
// takes the relay's descriptors.
void RootRelay::start_truncation() {
  if (std::exchange(has_started_truncation_, true)) return;
  std::thread([this] {
    std::string error_text;
    std::string descriptor_directory;
    try {
      if (output_files_.reopen_files()) {
        descriptor_directory = std::filesystem::canonical("/proc/self/fd");
      }
      output_files_.truncate_files();
    } catch (const std::runtime_error& error) {
      error_text = error.what();
    }
    asio::post(tree_.get_context(), [this, error_text, descriptor_directory] {
      if (!descriptor_directory.empty()) {
        launcher_.send_frame(make_frame(wire::OutputTruncatedT{},
                                        Bytes::copy_from(as_byte_span(descriptor_directory))));
      }
      truncation_error_ = error_text;
      answer_truncation_requests();
    });
  }).detach();
}

void RootRelay::answer_truncation_requests() {
  if (!truncation_error_) return;
  for (const JobId job_id : std::exchange(jobs_awaiting_truncation_, {})) {
    if (truncation_error_->empty()) {
      tree_.get_connection().send_frame(make_frame(wire::OutputTruncatedT{.job_id = job_id}));
    } else {
      submitter_.send_request(make_frame(wire::AbortJobT{
          .job_id = job_id, .exit_status = kLaunchFailureStatus, .reason = *truncation_error_}));
    }
  }
}

void RootRelay::forward_to_root(const Frame& frame) {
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
  if (const auto* request = get_header<wire::TruncationRequest>(frame)) {
    jobs_awaiting_truncation_.insert(request->job_id());
    start_truncation();
    answer_truncation_requests();
    return;
  }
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

ForkedRoot fork_root_relay(TreeClient& tree, const wire::SubmitOptionsT& options,
                           const OutputFiles& output_files) {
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
    RootRelay relay(tree, options, output_files, std::move(relay_socket));
    tree.get_context().run();
  } catch (const std::exception& error) {
    print_diagnostic("banyan: the relay to the root: {}\n", os::describe_exception(error));
  }
  ::_exit(kLaunchFailureStatus);
}

}  // namespace banyan::cli
