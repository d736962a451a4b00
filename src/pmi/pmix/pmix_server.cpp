#include "pmi/pmix/pmix_server.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <asio/post.hpp>
#include <csignal>
#include <filesystem>
#include <sstream>

#include "os/io/io.hpp"
#include "os/process/environment.hpp"
#include "os/process/socket_owner.hpp"
#include "pmi/job_layout.hpp"
#include "pmi/pmix/open_mpi_parameters.hpp"
#include "pmi/pmix/pmix_library.hpp"
#include "pmi/pmix/pmix_limits.hpp"
#include "pmi/pmix/rank_data.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {
namespace {

constexpr std::array kBackingDirectoryVariables{
    "OMPI_MCA_btl_vader_backing_directory", "OMPI_MCA_btl_sm_backing_directory",
    "OMPI_MCA_osc_sm_backing_directory", "OMPI_MCA_osc_rdma_backing_directory"};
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
    return entry.starts_with("PMIX_") || entry.starts_with("LD_PRELOAD=");
  });
  return environment;
}

std::optional<std::string> find_job_parameter(const wire::JobSpecT& spec, std::string_view name) {
  for (const auto& program : spec.programs) {
    std::vector<std::string> environment = program->environment;
    environment.insert(environment.end(), spec.environment.begin(), spec.environment.end());
    const auto directory =
        std::filesystem::path(spec.working_directory) / program->working_directory;
    if (auto value = find_open_mpi_parameter(environment, name, directory)) return value;
  }
  return std::nullopt;
}

bool has_interface_list(const wire::JobSpecT& spec) {
  return find_job_parameter(spec, "opal_btl_tcp_if_include") ||
         find_job_parameter(spec, "opal_btl_tcp_if_exclude");
}

// A wrapper may have changed the parameters, so `spec` applies only if the program is unreadable.
bool has_fence_in_mpi_init(const wire::JobSpecT& spec, std::optional<pid_t> program_pid) {
  const std::string directory = fmt::format("/proc/{}/", program_pid.value_or(0));
  std::istringstream entries(os::read_proc_file(directory + "environ"));
  std::vector<std::string> environment;
  for (std::string entry; std::getline(entries, entry, '\0');) environment.push_back(entry);
  const bool is_readable = os::find_variable(environment, "PMIX_NAMESPACE").has_value();
  const auto get_flag = [&](const char* name, const char* default_value) {
    const auto value = is_readable ? find_open_mpi_parameter(environment, name, directory + "cwd")
                                   : find_job_parameter(spec, name);
    return parse_open_mpi_flag(value.value_or(default_value));
  };
  return !get_flag("ompi_async_mpi_init", "0") || !get_flag("opal_pmix_base_async_modex", "0") ||
         get_flag("opal_pmix_base_collect_data", "1");
}

std::string_view get_last_line(std::string_view text) {
  text = text.substr(0, text.find_last_not_of('\n') + 1);
  return text.substr(text.rfind('\n') + 1);
}

// The kernel sets PF_EXITING, in the ninth field of the file, before it closes any descriptor.
bool is_process_exiting(pid_t pid) {
  constexpr uint64_t kExitingFlag = 0x4;
  const std::string status = os::read_proc_file(fmt::format("/proc/{}/stat", pid));
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string skipped_field;
  for (int number = 3; number < 9; ++number) fields >> skipped_field;
  uint64_t flags = 0;
  fields >> flags;
  return (flags & kExitingFlag) != 0;
}

}  // namespace

PmixServer::PmixServer(JobContext& context, MachineProperties machine, PmixListener listener)
    : context_(context),
      direct_gets_(context,
                   [this](Rank rank) {
                     return send_to_helper(make_frame(wire::pmi::StoreRankDataT{.rank = rank}));
                   }),
      resume_timer_(context.get_scheduler()) {
  build_job_variables(listener.port, machine);
  listener_ = std::make_shared<asio::posix::stream_descriptor>(context.get_io_context(),
                                                               listener.socket.release());
  wait_for_connection();
}

void PmixServer::build_job_variables(uint16_t port, MachineProperties machine) {
  // With any other schizo component, Open MPI 4 does not look for a PMIx server.
  job_variables_ = {"PMIX_NAMESPACE=" + context_.get_job_name(), "PMIX_SECURITY_MODE=native",
                    "PMIX_GDS_MODULE=hash", "OMPI_MCA_schizo=ompi"};
  for (const char* version : {"41", "4", "3", "21"}) {
    job_variables_.push_back(
        fmt::format("PMIX_SERVER_URI{}={}.0;tcp4://127.0.0.1:{}", version, kServerNamespace, port));
  }
  for (const char* name : kBackingDirectoryVariables) {
    context_.add_default_variable(name, context_.get_session_directory());
  }
  // The treematch component exits when it cannot get the PMIX_NODEID of a remote rank, which is not
  // registered in a large job and which OpenPMIx 4.2.2 never returns.
  const bool has_remote_ranks = context_.get_job().map.get_all_nodes().size() > 1;
  if (has_remote_ranks) context_.add_default_variable("OMPI_MCA_topo", "basic");
  if (machine.is_oversubscribed) context_.add_default_variable("OMPI_MCA_mpi_oversubscribe", "1");
  // The TCP transport excludes loopback by default, and refuses to have both interface lists.
  if (machine.is_loopback_only && has_remote_ranks &&
      !has_interface_list(context_.get_job().spec)) {
    context_.add_default_variable("OMPI_MCA_btl_tcp_if_include", "lo");
  }
}

// Open MPI names its files by host, job and local rank, which nodes of one machine have in common.
std::vector<std::string> PmixServer::separate_backing_directories(Rank rank) {
  const wire::JobSpecT& spec = context_.get_job().spec;
  const wire::ProgramT& program = *spec.programs.at(get_program_index(spec.programs, rank));
  std::vector<std::string> variables;
  for (const char* name : kBackingDirectoryVariables) {
    auto parent = os::find_variable(program.environment, name);
    if (!parent) parent = os::find_variable(spec.environment, name);
    if (!parent) continue;
    const auto directory = std::filesystem::path(spec.working_directory) /
                           program.working_directory / *parent /
                           std::filesystem::path(context_.get_session_directory()).filename();
    backing_directories_.insert(directory);
    variables.push_back(fmt::format("{}={}", name, directory.string()));
  }
  return variables;
}

void PmixServer::set_cpu_masks(std::span<const std::vector<uint32_t>> masks) {
  if (!cpu_lists_.empty()) return;
  for (const auto& mask : masks) cpu_lists_.push_back(fmt::to_string(fmt::join(mask, ",")));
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
  try {
    create_session_directory();
  } catch (const std::system_error& error) {
    report_start_failure(error.what());
    return;
  }
  client_library_ = find_client_library(context_.get_job_name());
  add_message_handlers();
  start_helper();
}

void PmixServer::start_helper() {
  try {
    spawn_helper();
    send_job_description();
  } catch (const std::system_error& error) {
    report_start_failure(error.what());
  }
}

void PmixServer::create_session_directory() {
  context_.create_session_directory();
  for (const std::string& directory : backing_directories_) {
    // After a failure, Open MPI reports the directory if it needs it.
    if (::mkdir(directory.c_str(), S_IRWXU) == 0) context_.add_temporary_path(directory);
  }
}

void PmixServer::spawn_helper() {
  const std::string executable =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename(kHelperName);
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
  helper_stream_.emplace(
      context_.get_io_context(), std::move(daemon_socket),
      net::FrameStream::Callbacks{
          .on_frame = [this](const Frame& frame) { dispatcher_.dispatch_frame(frame); },
          .on_closed = [this] { handle_helper_exit(); }});
}

void PmixServer::send_job_description() {
  const Job& job = context_.get_job();
  wire::pmi::StartServerT message;
  message.version = BANYAN_VERSION;
  message.job_id = job.id;
  message.host_names = job.spec.host_names;
  message.cpu_lists = cpu_lists_;
  message.job_name = context_.get_job_name();
  message.node = context_.get_node_index();
  message.map = job.map.get_blocks();
  message.session_directory = context_.get_session_directory();
  message.pending_connection_count = pending_connections_.size();
  for (const auto& program : job.spec.programs) {
    auto& copy = *message.programs.emplace_back(std::make_unique<wire::ProgramT>());
    copy.ranks = program->ranks;
    copy.arguments = program->arguments;
    copy.working_directory =
        program->working_directory.empty()
            ? job.spec.working_directory
            : (std::filesystem::path(job.spec.working_directory) / program->working_directory)
                  .string();
  }
  helper_stream_->send_frame(make_frame(message));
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
    if (pid) context_.set_program_pid(message.rank, *pid);
    may_first_fence_fail_[message.rank] =
        context_.continues_after_deaths() && !has_fence_in_mpi_init(context_.get_job().spec, pid);
    context_.initialize_rank(message.rank, Protocol::kPmix);
  });
  dispatcher_.add_handler<RankFinalizedT>([this](const auto& message) {
    context_.finalize_rank(message.rank, Protocol::kPmix);
    finish_flush(message.rank);
  });
  dispatcher_.add_handler<RankDisconnectedT>(
      [this](const auto& message) { context_.disconnect_rank(message.rank); });
  dispatcher_.add_handler<RequestsFlushedT>(
      [this](const auto& message) { finish_flush(message.rank); });
  dispatcher_.add_handler<RankAbortedT>([this](const auto& message) {
    context_.abort_rank(message.rank, message.exit_code, message.message);
  });
  dispatcher_.add_handler<PutValueT>([this](const auto& message, const Frame& frame) {
    context_.put_value(message.rank, message.key, frame.payload.get_span());
    if (message.key == kRankDataKey) direct_gets_.answer_requests(message.rank);
  });
  dispatcher_.add_handler<EnterFenceT>([this](const auto& message) { enter_fence(message); });
  dispatcher_.add_handler<FetchRanksT>([this](const auto& message) {
    context_.fetch_ranks(message.reader, IndexSet::from_wire(message.owners),
                         [this, id = message.request_id] { complete_request(id, true); });
  });
  dispatcher_.add_handler<GetRankDataT>([this](const auto& message) {
    direct_gets_.start_get(message, [this, id = message.request_id](const auto& data) {
      complete_request(id, data.has_value(), data.value_or(Bytes()));
    });
  });
  dispatcher_.add_handler<RankDataStoredT>(
      [this](const auto& message) { direct_gets_.answer_requests(message.rank); });
  dispatcher_.add_handler<WriteLogT>([this](const auto& message) {
    complete_request(
        message.request_id,
        context_.write_output(message.rank, /*is_stderr=*/false, message.stdout_text) &&
            context_.write_output(message.rank, /*is_stderr=*/true, message.stderr_text));
  });
  dispatcher_.add_handler<RankEventT>(
      [this](const auto& /*event*/, const Frame& frame) { broadcast_event(frame); });
  dispatcher_.add_handler<CallRejectedT>(
      [this](const auto& message) { context_.reject_call(message.rank, message.call_name); });
  dispatcher_.add_handler<EndJobT>(
      [this](const auto& message) { context_.abort_job(EXIT_FAILURE, message.reason); });
}

void PmixServer::handle_helper_start() {
  has_helper_started_ = true;
  pending_connections_.clear();
  direct_gets_.repeat_store_requests();
  for (const Frame& event : std::exchange(early_events_, {})) deliver_event(event);
  handle_deaths(context_.get_job().dead_ranks);
}

void PmixServer::broadcast_event(const Frame& frame) {
  const Frame event = copy_frame(frame);
  for (const NodeIndex node : context_.get_job().map.get_all_nodes().to_vector()) {
    if (node != context_.get_node_index()) context_.send_to_node(node, event);
  }
}

void PmixServer::deliver_event(const Frame& frame) {
  if (!has_helper_started_) {
    if (early_events_.size() == kMaxCachedEventCount) early_events_.pop_front();
    early_events_.push_back(copy_frame(frame));
  } else {
    send_to_helper(frame);
  }
}

// Otherwise the job ends, and a rank that got an error first could be reported as the cause.
void PmixServer::handle_deaths(const IndexSet& ranks) {
  if (!context_.continues_after_deaths() || ranks.empty()) return;
  direct_gets_.fail_gets(ranks);
  const IndexSet failed_ranks = ranks - context_.get_job().finished_lost_ranks;
  send_to_helper(make_frame(wire::pmi::RanksLostT{.ranks = failed_ranks.to_wire()}));
}

// A call that times out keeps its entry, so that the rank's next call is that of the next fence.
void PmixServer::enter_fence(const wire::pmi::EnterFenceT& request) {
  if (context_.get_job().exited_local_ranks.contains(request.rank)) return;
  const uint64_t id = request.request_id;
  if (request.timeout_s != 0) {
    Timer& timer = fence_timers_.try_emplace(id, context_.get_scheduler()).first->second;
    timer.start(std::chrono::seconds(request.timeout_s), [this, id] {
      send_to_helper(
          make_frame(wire::pmi::RequestCompletedT{.request_id = id, .has_timed_out = true}));
    });
  }
  context_.enter_fence(request.rank, IndexSet::from_wire(request.participants),
                       [this, id](bool has_succeeded) {
                         fence_timers_.erase(id);
                         complete_request(id, has_succeeded);
                       },
                       {.is_mpi_library = request.is_open_mpi,
                        .follows_mpi_init = may_first_fence_fail_[request.rank],
                        .tag = request.tag,
                        .is_awaited = [this, id] {
                          const auto timer = fence_timers_.find(id);
                          return timer == fence_timers_.end() || timer->second.is_pending();
                        }});
}

void PmixServer::complete_request(uint64_t request_id, bool has_succeeded, Bytes payload) {
  send_to_helper(make_frame(
      wire::pmi::RequestCompletedT{.request_id = request_id, .has_succeeded = has_succeeded},
      std::move(payload)));
}

bool PmixServer::send_to_helper(Frame frame) {
  if (!has_helper_started_ || !helper_stream_) return false;
  helper_stream_->send_frame(std::move(frame));
  return true;
}

void PmixServer::read_helper_messages() {
  if (helper_stream_) helper_stream_->read_available();
}

// A rank can notice its closed connection, and exit, before the helper's socket to us is closed.
void PmixServer::detach_rank(Rank rank) {
  read_helper_messages();
  if (helper_ && context_.is_unfinished(rank) && is_process_exiting(helper_->get_pid())) {
    handle_helper_exit();
  }
  direct_gets_.handle_rank_exit(rank);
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
