#include "spawn/bootstrap.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "core/launch/daemon_launch.hpp"
#include "core/launch/faulty_spawner.hpp"
#include "core/launch/host_name.hpp"
#include "core/launch/root_launch.hpp"
#include "net/asio_scheduler.hpp"
#include "os/io/random.hpp"
#include "os/process/environment.hpp"
#include "spawn/agent_spawner.hpp"
#include "spawn/local_spawner.hpp"
#include "spawn/slurm_spawner.hpp"
#include "spawn/ssh_spawner.hpp"

namespace banyan {
namespace {

constexpr const char* kNoTicketMessage =
    "stdin does not hold a ticket; `banyan daemon` is started by `banyan run`, and an ssh command "
    "must forward its stdin";

// The daemons below a frozen parent have exited after this time.
constexpr Duration kOrphanExitTimeout = kLaunchSilenceTimeout + std::chrono::seconds(1);

// Does not wait for the end of the input, which a wrapper around ssh may keep open.
void read_ticket_bytes(int descriptor, std::span<uint8_t> output) {
  while (!output.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor, output.data(), output.size()));
    if (size <= 0) throw std::runtime_error(kNoTicketMessage);
    output = output.subspan(size);
  }
}

net::NetworkOptions make_network_options(const wire::TreeOptionsT& options,
                                         std::vector<uint8_t> key) {
  return {.key = std::move(key),
          .incarnation = os::generate_random_id(),
          .interface = options.interface,
          .first_port = options.first_port,
          .last_port = options.last_port};
}

std::vector<std::string> list_own_host_names(const wire::TicketT& ticket) {
  const wire::SpawnMethod method = ticket.options->spawn_method;
  if (method == wire::SpawnMethod::Local || method == wire::SpawnMethod::Fork) return {};
  std::vector<std::string> names{std::string(strip_user_name(ticket.host))};
  if (method != wire::SpawnMethod::Ssh) return names;
  // Covers the names that only ssh can resolve, such as the aliases of its configuration.
  const std::vector<std::string> environment = os::get_environment();
  std::istringstream fields(
      std::string(os::find_variable(environment, "SSH_CONNECTION").value_or("")));
  std::string client_address;
  std::string client_port;
  std::string server_address;
  if (fields >> client_address >> client_port >> server_address) names.push_back(server_address);
  return names;
}

std::unique_ptr<net::Network> create_network(asio::io_context& main_context,
                                             asio::io_context& monitor_context,
                                             const net::NetworkOptions& options,
                                             net::PairSockets sockets) {
  if (sockets.front()) {
    return std::make_unique<net::Network>(main_context, monitor_context, std::move(sockets));
  }
  return std::make_unique<net::Network>(main_context, monitor_context, options);
}

std::unique_ptr<Spawner> create_method_spawner(asio::io_context& context, Scheduler& scheduler,
                                               wire::SpawnMethod method,
                                               std::optional<std::string> own_host,
                                               os::FileDescriptor starter_socket) {
  switch (method) {
    case wire::SpawnMethod::Local:
      return std::make_unique<spawn::LocalSpawner>(context);
    case wire::SpawnMethod::Ssh:
      return std::make_unique<spawn::SshSpawner>(context, scheduler, std::move(own_host));
    case wire::SpawnMethod::Slurm:
      return std::make_unique<spawn::SlurmSpawner>(context, scheduler);
    case wire::SpawnMethod::Agent:
      return std::make_unique<spawn::AgentSpawner>(context, scheduler, std::move(own_host));
    case wire::SpawnMethod::Fork:
      return std::make_unique<spawn::ForkSpawner>(context, std::move(starter_socket));
  }
  throw std::runtime_error(fmt::format("unknown spawn method {}", static_cast<int>(method)));
}

std::unique_ptr<Spawner> create_spawner(asio::io_context& context, Scheduler& scheduler,
                                        const wire::TreeOptionsT& options,
                                        std::optional<std::string> own_host,
                                        os::FileDescriptor starter_socket) {
  auto spawner = create_method_spawner(context, scheduler, options.spawn_method,
                                       std::move(own_host), std::move(starter_socket));
  if (options.spawn_faults.empty()) return spawner;
  return std::make_unique<FaultySpawner>(scheduler, std::move(spawner));
}

}  // namespace

wire::TicketT read_ticket(int descriptor) {
  FramePrefix prefix{};
  read_ticket_bytes(descriptor, {reinterpret_cast<uint8_t*>(&prefix), sizeof prefix});
  const size_t size = get_encoded_size(prefix);
  if (prefix.type != kFrameType<wire::Ticket> || size > kMaxFrameSize) {
    throw std::runtime_error(kNoTicketMessage);
  }
  const auto frame = decode_frame(Bytes::create(size, [&](uint8_t* data) {
    std::memcpy(data, &prefix, sizeof prefix);
    read_ticket_bytes(descriptor, {data + sizeof prefix, size - sizeof prefix});
  }));
  auto ticket = frame ? unpack_header<wire::TicketT>(*frame) : std::nullopt;
  if (!ticket || !ticket->options || !ticket->parent_endpoint) {
    throw std::runtime_error(kNoTicketMessage);
  }
  if (ticket->version != BANYAN_VERSION) {
    throw std::runtime_error(fmt::format("this host has banyan {}, but the launcher is version {}",
                                         BANYAN_VERSION, ticket->version));
  }
  return std::move(*ticket);
}

Bootstrap::Bootstrap(asio::io_context& main_context, asio::io_context& monitor_context,
                     const wire::TreeSpecT& tree_spec, spawn::ForkSockets sockets,
                     LaunchCallbacks callbacks)
    : key_(tree_spec.key.empty() ? os::generate_random_key() : tree_spec.key),
      scheduler_(std::make_unique<net::AsioScheduler>(main_context)) {
  net::NetworkOptions options = make_network_options(*tree_spec.options, key_);
  options.warms_up_tls = true;
  network_ = create_network(main_context, monitor_context, options, std::move(sockets.services));
  spawner_ = create_spawner(main_context, *scheduler_, *tree_spec.options, std::nullopt,
                            std::move(sockets.starter));
  root_launch_ = std::make_unique<RootLaunch>(
      get_ports(), NodeEntry{network_->get_endpoint(), options.incarnation}, tree_spec, key_,
      std::move(callbacks));
}

Bootstrap::Bootstrap(asio::io_context& main_context, asio::io_context& monitor_context,
                     const wire::TicketT& ticket, spawn::ForkSockets sockets,
                     LaunchCallbacks callbacks)
    : scheduler_(std::make_unique<net::AsioScheduler>(main_context)) {
  net::NetworkOptions options = make_network_options(*ticket.options, ticket.key);
  options.incarnation = make_daemon_incarnation(ticket, options.incarnation);
  options.own_host_names = list_own_host_names(ticket);
  if (ticket.is_repeated) options.port_timeout = kOrphanExitTimeout;
  network_ = create_network(main_context, monitor_context, options, std::move(sockets.services));
  spawner_ = create_spawner(main_context, *scheduler_, *ticket.options, ticket.host, {});
  daemon_launch_ = std::make_unique<DaemonLaunch>(
      get_ports(), NodeEntry{network_->get_endpoint(), options.incarnation}, ticket,
      std::move(callbacks));
}

Bootstrap::Bootstrap(asio::io_context& main_context, asio::io_context& monitor_context,
                     const wire::TreeOptionsT& options, const std::vector<uint8_t>& key)
    : key_(key) {
  const net::NetworkOptions network_options = make_network_options(options, key);
  incarnation_ = network_options.incarnation;
  network_ = std::make_unique<net::Network>(main_context, monitor_context, network_options);
}

Bootstrap::~Bootstrap() = default;

std::string Bootstrap::describe_progress() const { return root_launch_->describe_progress(); }

const std::string& Bootstrap::get_host_name(NodeIndex node) const {
  return root_launch_->get_host_name(node);
}

std::optional<std::string> Bootstrap::translate_map(std::vector<wire::MapBlock>& map) const {
  return root_launch_->translate_map(map);
}

void Bootstrap::commit_joined_table(const NodeTable& table) {
  root_launch_->commit_joined_table(table);
}

std::vector<NodeIndex> Bootstrap::list_child_nodes(const NodeTable& table) const {
  return root_launch_ ? root_launch_->list_child_nodes(table)
                      : daemon_launch_->list_child_nodes(table);
}

LaunchPorts Bootstrap::get_ports() {
  return {*scheduler_, network_->get_transport(net::Service::kLaunch), *spawner_,
          std::bind_front(&net::Network::offer_launch_link, network_.get()),
          std::bind_front(&net::Network::hand_over_launch_link, network_.get())};
}

}  // namespace banyan
