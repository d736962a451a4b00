#include "pmi/pmix/pmix_server.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <asio/post.hpp>
#include <csignal>
#include <filesystem>

#include "os/io/io.hpp"
#include "os/io/random.hpp"
#include "os/process/environment.hpp"
#include "pmi/pmix/open_mpi_parameters.hpp"
#include "pmi/pmix/pmix_library.hpp"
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
    return entry.starts_with("PMIX_") || entry.starts_with("LD_PRELOAD=");
  });
  environment.insert(environment.end(), {"PMIX_MCA_gds=hash", "PMIX_MCA_psec=native"});
  return environment;
}

bool has_interface_list(const wire::JobSpecT& spec) {
  return std::ranges::any_of(spec.programs, [&](const auto& program) {
    std::vector<std::string> environment = program->environment;
    environment.insert(environment.end(), spec.environment.begin(), spec.environment.end());
    const auto directory =
        std::filesystem::path(spec.working_directory) / program->working_directory;
    return std::ranges::any_of(
        std::array{"btl_tcp_if_include", "btl_tcp_if_exclude"},
        [&](const char* name) { return has_open_mpi_parameter(environment, name, directory); });
  });
}

std::string_view get_last_line(std::string_view text) {
  text = text.substr(0, text.find_last_not_of('\n') + 1);
  return text.substr(text.rfind('\n') + 1);
}

}  // namespace

PmixServer::PmixServer(JobContext& context, MachineProperties machine, PmixListener listener)
    : context_(context),
      session_directory_(
          fmt::format("{}{:016x}", os::kMpiDirectoryPrefix, os::generate_random_id())),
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
  for (const char* component : {"btl_vader", "btl_sm", "osc_sm", "osc_rdma"}) {
    context_.add_default_variable(fmt::format("OMPI_MCA_{}_backing_directory", component),
                                  session_directory_);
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

void PmixServer::wait_for_connection() {
  listener_->async_wait(asio::posix::descriptor_base::wait_read,
                        [this, listener = std::weak_ptr(listener_)](std::error_code) {
                          if (!listener.expired()) accept_first_client();
                        });
}

void PmixServer::accept_first_client() {
  try {
    first_client_ = accept_pmix_client(listener_->native_handle(), context_.get_job_name());
    if (!first_client_) {
      wait_for_connection();
      return;
    }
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
  context_.add_temporary_path(session_directory_);
  const std::string operation = "cannot create the directory " + session_directory_;
  os::check_result(::mkdir(session_directory_.c_str(), S_IRWXU), operation.c_str());
}

void PmixServer::spawn_helper() {
  const std::string executable =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename(kHelperName);
  auto [daemon_socket, helper_socket] = os::create_socket_pair();
  // Read only after the helper has exited. What does not fit is dropped.
  auto [stderr_reader, stderr_writer] = os::create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
  helper_ = os::spawn_process(
      {.executable = executable,
       .arguments = {executable},
       .environment = make_helper_environment(context_.get_job().spec.environment, client_library_),
       .descriptors = {{stderr_writer.get(), STDERR_FILENO},
                       {helper_socket.get(), kHelperSocketDescriptor},
                       {listener_->native_handle(), kHelperListenerDescriptor},
                       {context_.get_segment().get_descriptor(), kHelperStoreDescriptor},
                       {first_client_.get(), kHelperFirstClientDescriptor}},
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
  message.job_name = context_.get_job_name();
  message.node = context_.get_node_index();
  message.map = job.map.get_blocks();
  message.session_directory = session_directory_;
  message.client_library = client_library_;
  for (const auto& program : job.spec.programs) {
    message.programs.emplace_back(std::make_unique<wire::ProgramT>())->ranks = program->ranks;
  }
  helper_stream_->send_frame(make_frame(message));
}

void PmixServer::add_message_handlers() {
  using namespace wire::pmi;
  dispatcher_.add_handler<ServerStartedT>([this](const auto&) { has_helper_started_ = true; });
  dispatcher_.add_handler<RankInitializedT>([this](const auto& message) {
    connected_ranks_.insert(message.rank);
    context_.initialize_rank(message.rank);
  });
  dispatcher_.add_handler<RankFinalizedT>([this](const auto& message) {
    context_.finalize_rank(message.rank);
    finish_flush(message.rank);
  });
  dispatcher_.add_handler<RequestsFlushedT>(
      [this](const auto& message) { finish_flush(message.rank); });
  dispatcher_.add_handler<RankAbortedT>([this](const auto& message) {
    context_.abort_rank(message.rank, message.exit_code, message.message);
  });
  dispatcher_.add_handler<PutValueT>([this](const auto& message, const Frame& frame) {
    context_.put_value(message.rank, message.key, frame.payload.get_span());
  });
  dispatcher_.add_handler<EnterFenceT>([this](const auto& message) {
    enter_fence(message.request_id, IndexSet::from_wire(message.participants));
  });
}

// The library asks once for all local participants, and they all get the same outcome.
void PmixServer::enter_fence(uint64_t request_id, const IndexSet& participants) {
  const std::vector<Rank> ranks = (context_.get_job().local_ranks & participants).to_vector();
  for (const Rank rank : ranks) {
    const bool is_last = rank == ranks.back();
    context_.enter_fence(rank, participants, [this, request_id, is_last] {
      if (is_last) complete_request(request_id);
    });
  }
}

void PmixServer::complete_request(uint64_t request_id) {
  if (!helper_stream_) return;
  helper_stream_->send_frame(make_frame(wire::pmi::RequestCompletedT{.request_id = request_id}));
}

void PmixServer::read_helper_messages() {
  if (helper_stream_) helper_stream_->read_available();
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
