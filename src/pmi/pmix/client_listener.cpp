#include "pmi/pmix/client_listener.hpp"

#include <sys/un.h>

#include <filesystem>
#include <sstream>

#include "os/io/descriptor_passing.hpp"
#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/process/user_id.hpp"
#include "pmi/topology_files.hpp"

namespace banyan::pmi {

ClientListener::ClientListener(JobContext& context, PmixService& service,
                               std::function<wire::pmi::JobDescriptionT()> prepare_job)
    : context_(context), service_(service), prepare_job_(std::move(prepare_job)) {
  constexpr const char* kOperation = "cannot open a socket for PMIx";
  os::FileDescriptor socket(os::check_result(
      ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), kOperation));
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  // For an empty address the kernel chooses an unused name.
  os::check_result(::bind(socket.get(), generic_address, sizeof(sa_family_t)), kOperation);
  os::check_result(::listen(socket.get(), SOMAXCONN), kOperation);
  os::check_result(::getsockname(socket.get(), generic_address, &address_size), kOperation);
  socket_name_ = &address.sun_path[1];
  listener_ = std::make_shared<Descriptor>(context.get_io_context(), socket.release());
  wait_for_connections();
}

void ClientListener::wait_for_connections() {
  listener_->async_wait(Descriptor::wait_read,
                        [this, listener = std::weak_ptr(listener_)](std::error_code) {
                          if (!listener.expired()) accept_connections();
                        });
}

void ClientListener::accept_connections() {
  os::FileDescriptor socket(::accept4(listener_->native_handle(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket && errno != EAGAIN && errno != ECONNABORTED) {
    report_failure("cannot accept a client: " + std::generic_category().message(errno));
    return;
  }
  wait_for_connections();
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (!socket || ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 ||
      peer.uid != ::geteuid() || os::has_ambiguous_user_id()) {
    return;
  }
  Client& client = clients_.emplace_back(Client{.socket = socket.get(), .pid = peer.pid});
  client.stream = std::make_shared<net::FrameStream>(
      context_.get_io_context(), std::move(socket),
      net::FrameStream::Callbacks{
          .on_frame = [this, &client](const Frame& frame) { handle_frame(client, frame); },
          .on_closed =
              [this, &client] {
                if (client.rank && !client.is_nested) context_.disconnect_rank(*client.rank);
                close_connection(client);
              }});
}

void ClientListener::handle_frame(Client& client, const Frame& frame) {
  using namespace wire::pmi;
  if (!client.rank) {
    const auto request = unpack_header<ConnectClientT>(frame);
    if (request && request->version == BANYAN_VERSION &&
        request->job_name == context_.get_job_name() &&
        context_.get_job().local_ranks.contains(request->rank)) {
      admit_client(client, *request);
    } else {
      close_connection(client);
    }
  } else if (frame.type == kFrameType<FinalizeClient>) {
    const Rank rank = *client.rank;
    const bool is_nested = client.is_nested;
    close_connection(client);
    if (!is_nested) context_.finalize_rank(rank, Protocol::kPmix);
  } else if (frame.type == kFrameType<GetTopology>) {
    request_topology(client.stream);
  } else if (const auto removal = unpack_header<RemoveAtExitT>(frame)) {
    removals_[removal->path] = removal->is_recursive;
  } else if (!service_.handle_request(client.stream, frame)) {
    context_.abort_job(EXIT_FAILURE,
                       "rank " + std::to_string(*client.rank) + ": PMIx protocol error");
  }
}

// After a failure the connection stays open, so that the program waits until it is terminated.
void ClientListener::admit_client(Client& client, const wire::pmi::ConnectClientT& request) {
  if (!request.failure.empty()) {
    context_.abort_job(kLaunchFailureStatus,
                       "rank " + std::to_string(request.rank) + ": " + request.failure);
    return;
  }
  if (!os::send_descriptor(client.socket, context_.get_segment().get_descriptor())) {
    close_connection(client);
    return;
  }
  try {
    if (!job_) {
      job_ = prepare_job_();
      description_ = make_frame(*job_);
    }
  } catch (const std::system_error& error) {
    report_failure(error.what());
    return;
  }
  client.rank = request.rank;
  client.stream->send_frame(description_);
  service_.add_peer(client.stream);
  // The id is 0 for a process outside the daemon's PID namespace.
  client.is_nested = !service_.initialize_rank(
      request.rank, client.pid == 0 ? std::nullopt : std::optional(client.pid));
}

void ClientListener::request_topology(const Peer& peer) {
  if (topology_) {
    send_to_peer(peer, *topology_);
    return;
  }
  topology_readers_.push_back(peer);
  if (topology_helper_) return;
  std::vector<std::string> arguments{job_->session_directory + kSharedTopologySuffix,
                                     job_->session_directory + kXmlTopologySuffix};
  arguments.insert(arguments.end(), job_->cpu_lists.begin(), job_->cpu_lists.end());
  topology_helper_.emplace(context_, std::move(arguments),
                           [this](const std::string& output) { send_topology(output); });
}

// Without a result each rank discovers the topology itself.
void ClientListener::send_topology(const std::string& helper_output) {
  wire::pmi::NodeTopologyT topology;
  std::istringstream lines(helper_output);
  (lines >> topology.shared_address >> topology.shared_size).ignore();
  for (std::string line; std::getline(lines, line);) topology.localities.push_back(line);
  topology_ = make_frame(topology);
  topology_helper_.reset();
  for (const Peer& peer : std::exchange(topology_readers_, {})) send_to_peer(peer, *topology_);
}

void ClientListener::read_requests(Rank rank) {
  std::vector<Peer> peers;
  for (const Client& client : clients_) {
    if (client.rank == rank) peers.emplace_back(client.stream);
  }
  for (const Peer& peer : peers) {
    // A frame may destroy the stream.
    if (net::FrameStream* stream = peer.lock().get()) stream->read_available();
  }
}

void ClientListener::close_connection(Client& client) {
  service_.get_event_router().remove_program(client.stream, /*program_id=*/0);
  clients_.remove_if([address = &client](const Client& other) { return &other == address; });
}

void ClientListener::close_connections() {
  listener_.reset();
  while (!clients_.empty()) close_connection(clients_.front());
  topology_helper_.reset();
  for (const auto& [path, is_recursive] : removals_) {
    std::error_code error;
    if (is_recursive) {
      std::filesystem::remove_all(path, error);
    } else {
      std::filesystem::remove(path, error);
    }
  }
  removals_.clear();
}

void ClientListener::report_failure(const std::string& cause) {
  context_.abort_job(kLaunchFailureStatus,
                     "the program needs PMIx, but the PMIx server cannot start: " + cause);
}

}  // namespace banyan::pmi
