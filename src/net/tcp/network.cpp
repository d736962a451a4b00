#include "net/tcp/network.hpp"

#include <asio/post.hpp>

#include "net/address.hpp"
#include "net/asio_scheduler.hpp"
#include "net/host_resolver.hpp"
#include "net/local/pair_transport.hpp"
#include "net/tcp/address_probe.hpp"
#include "net/tcp/exit_report.hpp"
#include "net/tcp/listener.hpp"
#include "net/tcp/tcp_transport.hpp"
#include "net/tls/tls.hpp"

namespace banyan::net {
namespace {

// The kernel's first window of 64 KiB would halve a burst's first segments, and make the sender's
// loss probes repeat them while they wait in this host's queue.
constexpr int kBurstBufferBytes = 2 << 20;

std::vector<Address> get_bind_addresses(const std::vector<Address>& advertised_addresses,
                                        const NetworkOptions& options) {
  if (!options.interface.empty()) return advertised_addresses;
  if (std::ranges::any_of(advertised_addresses, &Address::is_v6)) {
    return {asio::ip::address_v6::any()};
  }
  return {asio::ip::address_v4::any()};
}

std::optional<InterfaceAddress> find_named_interface(
    const std::vector<InterfaceAddress>& local_addresses, const NetworkOptions& options) {
  // A name server that does not answer delays each level of the spawn tree by this much.
  constexpr std::chrono::milliseconds kLookupTimeout{250};
  if (!options.interface.empty() || options.own_host_names.empty() ||
      select_addresses(local_addresses, {}).size() == 1) {
    return std::nullopt;
  }
  for (const std::string& name : options.own_host_names) {
    if (auto match = find_interface(local_addresses, resolve_host_within(name, kLookupTimeout))) {
      return match;
    }
  }
  return std::nullopt;
}

// Of the IPv4 addresses.
bool has_only_loopback(const std::vector<InterfaceAddress>& local_addresses) {
  return std::ranges::all_of(local_addresses, [](const InterfaceAddress& local) {
    return local.address.is_loopback() || local.address.is_v6();
  });
}

// OpenSSL initializes on `context` while the caller opens sockets and starts processes.
std::shared_ptr<TlsContext> create_tls_context(asio::io_context& context,
                                               const NetworkOptions& options) {
  auto tls = std::make_shared<TlsContext>(options.key, options.has_forward_secrecy);
  asio::post(context, [tls, warms_up = options.warms_up_tls] {
    try {
      tls->initialize();
      if (warms_up) tls->warm_up();
    } catch (const std::runtime_error&) {
      return;  // the first handshake repeats the call, and reports the error
    }
  });
  return tls;
}

}  // namespace

struct Network::State {
  // A connection that was handed over still uses the timers of the launch service.
  ~State() {
    listener.reset();
    while (!transports.empty()) transports.pop_back();
  }

  TcpTransport& get_tcp_transport(Service service) {
    return *tcp_transports.at(static_cast<size_t>(service));
  }

  // In the order of Service.
  template <typename ServiceTransport>
  void add_transport(const std::shared_ptr<ServiceTransport>& transport) {
    transports.push_back(transport);
    statistics_sources.emplace_back(
        std::bind_front(&ServiceTransport::get_statistics, transport.get()));
  }

  std::shared_ptr<TlsContext> tls;
  std::optional<AddressCache> address_cache;
  std::vector<std::shared_ptr<Transport>> transports;
  std::vector<TcpTransport*> tcp_transports;  // by Service; empty with PairSockets
  Transport* backup_transport = nullptr;
  std::optional<AsioScheduler> probe_scheduler;
  std::optional<AddressProbe> address_probe;
  std::vector<std::function<wire::Statistics()>> statistics_sources;
  std::shared_ptr<Listener> listener;
  Endpoint endpoint;
  uint64_t incarnation = 0;
  std::function<void(uint64_t)> exit_report_handler = [](uint64_t) {};
  bool is_loopback_only = false;
};

Network::Network(asio::io_context& main_context, asio::io_context& monitor_context,
                 PairSockets sockets)
    : state_(std::make_unique<State>()) {
  for (const Service service : {Service::kLaunch, Service::kMembership, Service::kMesh}) {
    state_->add_transport(std::make_shared<PairTransport>(
        service == Service::kMembership ? monitor_context : main_context,
        std::move(sockets.at(static_cast<size_t>(service)))));
  }
  try {
    state_->is_loopback_only = has_only_loopback(list_interface_addresses());
  } catch (const std::system_error&) {
    return;  // these links need no interface, and so work where netlink sockets are denied
  }
}

Network::Network(asio::io_context& main_context, asio::io_context& monitor_context,
                 const NetworkOptions& options)
    : state_(std::make_unique<State>()) {
  state_->incarnation = options.incarnation;
  state_->tls = create_tls_context(monitor_context, options);
  const auto local_addresses = list_interface_addresses();
  const auto named_interface = find_named_interface(local_addresses, options);
  AddressCache& address_cache = state_->address_cache.emplace(local_addresses, named_interface);
  for (const Service service :
       {Service::kLaunch, Service::kMembership, Service::kMesh, Service::kClient}) {
    const auto transport = std::make_shared<TcpTransport>(
        service == Service::kMembership ? monitor_context : main_context, *state_->tls,
        address_cache, service, options.incarnation);
    state_->add_transport(transport);
    state_->tcp_transports.push_back(transport.get());
  }
  const auto backup_transport = std::make_shared<TcpTransport>(
      main_context, *state_->tls, address_cache, Service::kMesh, options.incarnation);
  state_->add_transport(backup_transport);
  state_->backup_transport = backup_transport.get();
  if (!options.is_listening) return;

  const auto probe_transport = std::make_shared<TcpTransport>(
      main_context, *state_->tls, address_cache, Service::kMesh, options.incarnation);
  state_->add_transport(probe_transport);
  state_->address_probe.emplace(state_->probe_scheduler.emplace(main_context), *probe_transport);

  state_->listener = std::make_shared<Listener>(
      monitor_context, options.incarnation,
      [state = state_.get(), &main_context](uint8_t service, os::FileDescriptor socket) {
        if (service != kExitReportService) {
          state->tcp_transports.at(service)->post_accepted_socket(std::move(socket));
        } else if (const auto incarnation = read_exit_report(*state->tls, socket.get())) {
          asio::post(main_context,
                     [state, incarnation] { state->exit_report_handler(*incarnation); });
        }
      });
  auto addresses = select_addresses(local_addresses, options.interface);
  if (named_interface) {
    std::erase(addresses, named_interface->address);
    addresses.insert(addresses.begin(), named_interface->address);
  }
  const uint16_t port =
      state_->listener->bind_port(get_bind_addresses(addresses, options), options.first_port,
                                  options.last_port, options.port_timeout);
  if (options.receives_bursts) {
    state_->listener->set_receive_buffer(kBurstBufferBytes);
    state_->get_tcp_transport(Service::kMesh).delay_acknowledgements();
  }
  state_->endpoint = make_endpoint(addresses, port);
  state_->is_loopback_only = addresses.front().is_loopback() && has_only_loopback(local_addresses);
  state_->listener->start_accepting();
}

Network::~Network() = default;

const Endpoint& Network::get_endpoint() const { return state_->endpoint; }

bool Network::is_loopback_only() const { return state_->is_loopback_only; }

Transport& Network::get_transport(Service service) {
  return *state_->transports.at(static_cast<size_t>(service));
}

Transport* Network::get_backup_transport() { return state_->backup_transport; }

void Network::offer_launch_link(LinkId link, uint64_t child_incarnation) {
  if (state_->tcp_transports.empty()) return;
  state_->get_tcp_transport(Service::kMesh)
      .offer_link(state_->get_tcp_transport(Service::kLaunch), link, child_incarnation);
}

void Network::hand_over_launch_link(LinkId link) {
  if (state_->tcp_transports.empty()) return;
  state_->get_tcp_transport(Service::kMesh)
      .adopt_incoming_link(state_->get_tcp_transport(Service::kLaunch), link);
}

Address Network::select_address(const Endpoint& endpoint) const {
  if (!state_->address_cache) return asio::ip::address_v4::loopback();
  return state_->address_cache->rank_addresses(get_addresses(endpoint)).addresses.front();
}

void Network::verify_address(const Endpoint& endpoint, uint64_t incarnation,
                             std::function<void()> on_finished) {
  const std::vector<Address> addresses = get_addresses(endpoint);
  if (!state_->address_probe || addresses.size() <= 1 ||
      state_->address_cache->is_local_host(addresses) ||
      state_->address_cache->rank_addresses(addresses).is_first_verified) {
    on_finished();
    return;
  }
  state_->address_probe->probe_endpoint(endpoint, incarnation, std::move(on_finished));
}

os::ExitMessage Network::make_exit_report(const Endpoint& endpoint, uint64_t incarnation) {
  return net::make_exit_report(*state_->tls, state_->incarnation, select_address(endpoint),
                               endpoint.port, incarnation);
}

void Network::set_exit_report_handler(std::function<void(uint64_t incarnation)> handler) {
  state_->exit_report_handler = std::move(handler);
}

wire::Statistics Network::get_statistics() const {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t opened_count = 0;
  for (const auto& get_transport_statistics : state_->statistics_sources) {
    const wire::Statistics statistics = get_transport_statistics();
    sent_bytes += statistics.bytes_sent();
    received_bytes += statistics.bytes_received();
    opened_count += statistics.connections_opened();
  }
  return {sent_bytes, received_bytes, opened_count, 0, 0};
}

}  // namespace banyan::net
