#include "pmi/pmix/pmix_server.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <asio/post.hpp>
#include <csignal>
#include <filesystem>

#include "os/io/installed_files.hpp"
#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/process/environment.hpp"
#include "os/process/socket_owner.hpp"
#include "os/process/termination.hpp"
#include "pmi/job_layout.hpp"
#include "pmi/pmix/client_selection.hpp"
#include "pmi/pmix/pmix_library.hpp"
#include "pmi/pmix/pmix_limits.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {
namespace {

constexpr const char* kHelperName = "banyan-pmix";
constexpr std::chrono::seconds kResumeInterval{5};

// The job's environment tells the dynamic loader and hwloc about the site.
std::vector<std::string> make_helper_environment(std::vector<std::string> environment,
                                                 const std::filesystem::path& client_library) {
  if (!client_library.empty()) {
    std::string entry = "LD_LIBRARY_PATH=" + client_library.parent_path().string();
    const auto directories = os::find_variable(environment, "LD_LIBRARY_PATH").value_or("");
    if (!directories.empty()) entry += fmt::format(":{}", directories);
    std::erase_if(environment,
                  [](const auto& other) { return other.starts_with("LD_LIBRARY_PATH="); });
    environment.push_back(std::move(entry));
  }
  std::erase_if(environment, [](const std::string& entry) {
    return entry.starts_with("PMIX_") || entry.starts_with("LD_PRELOAD=") ||
           entry.starts_with("LD_AUDIT=");
  });
  return environment;
}

std::string_view get_last_line(std::string_view text) {
  text = text.substr(0, text.find_last_not_of('\n') + 1);
  return text.substr(text.rfind('\n') + 1);
}

}  // namespace

PmixServer::PmixServer(JobContext& context, MachineProperties machine, PmixListener listener)
    : context_(context),
      setup_(context, machine),
      service_(context, [this](Rank rank) { return flush_commits(rank); }),
      resume_timer_(context.get_scheduler()) {
  if (context.get_job().spec.pmix_client == wire::PmixClient::Auto) {
    hook_entry_ = find_hook_entry();
  }
  if (!hook_entry_.empty()) {
    clients_.emplace(context, service_, [this] { return setup_.prepare_job(); });
  }
  setup_.build_job_variables(listener.port, clients_ ? clients_->get_socket_name() : "");
  listener_ = std::make_shared<asio::posix::stream_descriptor>(context.get_io_context(),
                                                               listener.socket.release());
  wait_for_connection();
}

void PmixServer::wait_for_connection() {
  listener_->async_wait(asio::posix::descriptor_base::wait_read,
                        [this, listener = std::weak_ptr(listener_)](std::error_code) {
                          if (!listener.expired()) accept_connection();
                        });
}

void PmixServer::accept_connection() {
  if (first_client_) return;
  try {
    if (os::FileDescriptor socket =
            accept_own_connection(listener_->native_handle(), context_.get_job_name())) {
      if (has_job_handshake(socket.get(), context_.get_job_name())) {
        serve_first_client(std::move(socket));
        return;
      }
      wait_for_handshake(std::move(socket));
    }
    wait_for_connection();
  } catch (const std::system_error& error) {
    report_start_failure(error.what());
  }
}

void PmixServer::wait_for_handshake(os::FileDescriptor socket) {
  const auto connection =
      std::make_shared<asio::posix::stream_descriptor>(context_.get_io_context(), socket.release());
  pending_connections_.push_back(connection);
  connection->async_wait(asio::posix::descriptor_base::wait_read,
                         [this, handle = std::weak_ptr(connection)](std::error_code) {
                           const auto connection = handle.lock();
                           if (!connection || first_client_) return;
                           std::erase(pending_connections_, connection);
                           os::FileDescriptor socket(connection->release());
                           if (has_job_handshake(socket.get(), context_.get_job_name())) {
                             serve_first_client(std::move(socket));
                           }
                         });
}

void PmixServer::serve_first_client(os::FileDescriptor socket) {
  first_client_ = std::move(socket);
  client_library_ = find_client_library(context_.get_job_name());
  add_message_handlers();
  start_helper();
}

void PmixServer::start_helper() {
  try {
    wire::pmi::StartServerT message;
    message.job = std::make_unique<wire::pmi::JobDescriptionT>(setup_.prepare_job());
    message.pending_connection_count = pending_connections_.size();
    message.version = BANYAN_VERSION;
    spawn_helper();
    helper_stream_->send_frame(make_frame(message));
  } catch (const std::system_error& error) {
    report_start_failure(error.what());
  }
}

void PmixServer::spawn_helper() {
  const std::string executable = os::get_helper_directory() / kHelperName;
  auto [daemon_socket, helper_socket] = os::create_socket_pair();
  // Read only after the helper has exited. What does not fit is dropped.
  auto [stderr_reader, stderr_writer] = os::create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
  std::vector<os::DescriptorMapping> descriptors = {
      {stderr_writer.get(), STDERR_FILENO},
      {helper_socket.get(), kHelperSocketDescriptor},
      {listener_->native_handle(), kHelperListenerDescriptor},
      {context_.get_segment().get_descriptor(), kHelperStoreDescriptor},
      {first_client_.get(), kHelperFirstClientDescriptor}};
  int next_descriptor = kHelperFirstPendingDescriptor;
  for (const auto& connection : pending_connections_) {
    descriptors.push_back({connection->native_handle(), next_descriptor++});
  }
  helper_ = os::spawn_process(
      {.executable = executable,
       .arguments = {executable},
       .environment = make_helper_environment(context_.get_job().spec.environment, client_library_),
       .descriptors = descriptors,
       .parent_death_signal = SIGKILL});
  helper_stderr_ = std::move(stderr_reader);
  helper_stream_ = std::make_shared<net::FrameStream>(
      context_.get_io_context(), std::move(daemon_socket),
      net::FrameStream::Callbacks{.on_frame =
                                      [this](const Frame& frame) {
                                        if (!dispatcher_.dispatch_frame(frame)) {
                                          service_.handle_request(helper_stream_, frame);
                                        }
                                      },
                                  .on_closed = [this] { handle_helper_exit(); }});
}

void PmixServer::add_message_handlers() {
  using namespace wire::pmi;
  dispatcher_.add_handler<ServerStartedT>([this](const auto& message) {
    if (message.version == BANYAN_VERSION) {
      handle_helper_start();
      return;
    }
    helper_->signal_group(SIGSTOP);
    report_start_failure(fmt::format("{} does not have the daemon's version, {}; restart the tree",
                                     kHelperName, BANYAN_VERSION));
  });
  dispatcher_.add_handler<RankInitializedT>([this](const auto& message) {
    connected_ranks_.insert(message.rank);
    const auto pid =
        os::find_socket_owner(context_.list_rank_processes(message.rank), message.socket_inode);
    if (clients_ && message.has_tested_release && pid && needs_lost_hook(*pid)) {
      context_.abort_job(
          kLaunchFailureStatus,
          fmt::format("a wrapper of rank {} has removed banyan's entry from LD_PRELOAD, and "
                      "libpmix's own client can return stale values; append to that variable, or "
                      "give --pmix-client system",
                      message.rank));
    }
    if (!service_.initialize_rank(message.rank, pid)) nested_sockets_.insert(message.socket_inode);
  });
  dispatcher_.add_handler<RankFinalizedT>([this](const auto& message) {
    if (nested_sockets_.contains(message.socket_inode)) return;
    context_.finalize_rank(message.rank, Protocol::kPmix);
    finish_flush(message.rank);
  });
  dispatcher_.add_handler<RankDisconnectedT>([this](const auto& message) {
    if (!nested_sockets_.contains(message.socket_inode)) context_.disconnect_rank(message.rank);
  });
  dispatcher_.add_handler<RequestsFlushedT>(
      [this](const auto& message) { finish_flush(message.rank); });
  dispatcher_.add_handler<CommitsFlushedT>(
      [this](const auto& message) { service_.handle_flushed_commits(message.rank); });
}

void PmixServer::handle_helper_start() {
  has_helper_started_ = true;
  pending_connections_.clear();
  service_.add_peer(helper_stream_);
}

bool PmixServer::flush_commits(Rank rank) {
  const bool is_connected =
      rank == kAnyOwner ? !connected_ranks_.empty() : connected_ranks_.contains(rank);
  if (!helper_stream_ || !is_connected) return false;
  helper_stream_->send_frame(make_frame(wire::pmi::FlushCommitsT{.rank = rank}));
  return true;
}

void PmixServer::read_helper_messages() {
  if (const auto stream = helper_stream_) stream->read_available();
}

// A rank can notice its closed connection, and exit, before the helper's socket to us is closed.
void PmixServer::detach_rank(Rank rank) {
  if (clients_) clients_->read_requests(rank);
  read_helper_messages();
  if (helper_ && context_.is_unfinished(rank) && os::is_process_terminating(helper_->get_pid())) {
    handle_helper_exit();
  }
  service_.get_direct_gets().handle_rank_exit(rank);
}

bool PmixServer::flush_requests(Rank rank, const std::function<void()>& on_flushed) {
  read_helper_messages();
  if (!helper_stream_ || !connected_ranks_.contains(rank)) return false;
  if (flush_callbacks_.empty()) schedule_helper_resumption();
  if (flush_callbacks_.try_emplace(rank, on_flushed).second) {
    helper_stream_->send_frame(make_frame(wire::pmi::FlushRequestsT{.rank = rank}));
  }
  return true;
}

// Only the helper knows whether a rank has finalized, so a flush has no timeout. A helper that a
// signal has stopped would never respond.
void PmixServer::schedule_helper_resumption() {
  resume_timer_.start(kResumeInterval, [this] {
    helper_->signal_group(SIGCONT);
    schedule_helper_resumption();
  });
}

void PmixServer::finish_flush(Rank rank) {
  connected_ranks_.erase(rank);
  if (auto entry = flush_callbacks_.extract(rank)) {
    asio::post(context_.get_io_context(), std::move(entry.mapped()));
  }
  if (flush_callbacks_.empty()) resume_timer_.cancel();
}

void PmixServer::stop_helper() {
  while (!flush_callbacks_.empty()) finish_flush(flush_callbacks_.begin()->first);
  if (helper_) helper_->signal_group(SIGKILL);
  helper_.reset();  // it is reaped as an orphan
  helper_stream_.reset();
}

void PmixServer::stop_service() {
  stop_helper();
  if (clients_) clients_->close_connections();
}

void PmixServer::handle_helper_exit() {
  helper_->signal_group(SIGKILL);
  const os::ProcessExit exit = helper_->wait_for_exit();
  stop_helper();
  const std::string output = os::read_to_end(helper_stderr_.get());
  const std::string cause =
      exit.signal_number == 0
          ? fmt::format("{} exited with status {}: {}", kHelperName, exit.exit_code,
                        get_last_line(output))
          : fmt::format("{} was killed by signal {}", kHelperName, exit.signal_number);
  if (has_helper_started_) {
    context_.abort_job(kLaunchFailureStatus, "the PMIx server failed: " + cause);
  } else if (!std::exchange(client_library_, {}).empty()) {
    start_helper();  // the ranks' library can depend on a wrapper script's environment
  } else {
    report_start_failure(cause);
  }
}

// The clients' connections stay open, so that they wait in MPI_Init until they are terminated.
void PmixServer::report_start_failure(const std::string& cause) {
  context_.abort_job(kLaunchFailureStatus,
                     "the program needs PMIx, but the PMIx server cannot start: " + cause);
}

}  // namespace banyan::pmi
