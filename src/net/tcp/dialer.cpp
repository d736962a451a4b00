#include "net/tcp/dialer.hpp"

#include <fmt/format.h>

namespace banyan::net {
namespace {

constexpr Duration kStaggerDelay = std::chrono::milliseconds(50);
// Applies while an attempt is probably at the right host, and the peer is only busy.
constexpr Duration kLongStaggerDelay = std::chrono::milliseconds(500);
// A server resets a handshake when it exits or has too many. A retry tells these cases apart.
constexpr uint32_t kMaxResetCount = 3;
// The kernel repeats a lost SYN only after 1 s. This is its shortest timeout for other segments.
constexpr Duration kHedgeDelay = std::chrono::milliseconds(200);
constexpr uint32_t kMaxHedgeCount = 2;

}  // namespace

Dialer::Dialer(ConnectionContext& context, Connection::Observer& observer,
               AddressCache& address_cache, LinkId link, const Endpoint& endpoint,
               const Preamble& preamble)
    : context_(context),
      observer_(observer),
      address_cache_(address_cache),
      link_(link),
      preamble_(preamble),
      host_addresses_(get_addresses(endpoint)),
      port_(endpoint.port),
      stagger_timer_(context.scheduler),
      hedge_timer_(context.scheduler) {
  const auto ranking = address_cache.rank_addresses(host_addresses_);
  untried_addresses_.assign(ranking.addresses.begin(), ranking.addresses.end());
  if (ranking.is_first_verified) verified_address_ = ranking.addresses.front();
  if (ranking.is_first_verified || ranking.is_first_on_named_subnet) {
    preferred_address_ = ranking.addresses.front();
  }
  start_attempt();
  // The other services detect the stall themselves. A launch waits for the slowest of all its
  // links.
  if (!context.detects_connect_stalls) schedule_hedge(kMaxHedgeCount);
}

void Dialer::connect_to(const Address& address) {
  attempts_.push_back(std::make_shared<Connection>(context_, observer_, link_, preamble_));
  attempts_.back()->start_client({address, port_});
}

void Dialer::schedule_hedge(uint32_t remaining_count) {
  hedge_timer_.start(kHedgeDelay, [this, remaining_count] {
    if (has_connected_attempt()) return;
    connect_to(attempts_.front()->get_remote_endpoint().address());
    if (remaining_count > 1) schedule_hedge(remaining_count - 1);
  });
}

void Dialer::start_attempt() {
  const Address address = untried_addresses_.front();
  untried_addresses_.pop_front();
  connect_to(address);
  if (untried_addresses_.empty()) {
    stagger_timer_.cancel();
    return;
  }
  stagger_timer_.start(address == preferred_address_ ? kLongStaggerDelay : kStaggerDelay,
                       [this] { handle_stagger_timeout(); });
}

bool Dialer::has_connected_attempt() const {
  return std::ranges::any_of(attempts_, &Connection::is_tcp_connected);
}

bool Dialer::is_stalled() const { return std::ranges::all_of(attempts_, &Connection::is_stalled); }

void Dialer::handle_stagger_timeout() {
  if (!has_connected_attempt()) {
    start_attempt();
    return;
  }
  // Every address of this host leads to the same listener.
  if (verified_address_ || address_cache_.is_local_host(host_addresses_)) return;
  stagger_timer_.start(kLongStaggerDelay, [this] { start_attempt(); });
}

void Dialer::record_success(const Connection& established_attempt) {
  address_cache_.record_success(host_addresses_,
                                established_attempt.get_remote_endpoint().address());
}

std::optional<Dialer::Failure> Dialer::handle_failure(Connection& attempt, CloseReason reason,
                                                      const std::string& detail) {
  const Address address = attempt.get_remote_endpoint().address();
  // The result holds for the hedges of that address too.
  std::erase_if(attempts_, [&](const auto& other) {
    return other->get_remote_endpoint().address() == address;
  });
  if (reason == CloseReason::kReset && ++reset_count_ <= kMaxResetCount) {
    untried_addresses_.push_front(address);
  } else {
    failure_.detail += fmt::format("{}{} port {}: {}", failure_.detail.empty() ? "" : "; ",
                                   address.to_string(), port_, detail);
    if (reason != CloseReason::kRefused) failure_.reason = reason;
    has_tree_network_refusal_ |= reason == CloseReason::kRefused &&
                                 address_cache_.is_on_tree_network(host_addresses_, address);
    if (address == verified_address_ && reason == CloseReason::kRefused) {
      return Failure{reason, failure_.detail};
    }
  }
  if (!untried_addresses_.empty()) start_attempt();
  if (!attempts_.empty()) return std::nullopt;
  // A host also advertises addresses that no peer can reach, such as that of a container bridge.
  if (has_tree_network_refusal_ && !verified_address_ &&
      failure_.reason == CloseReason::kUnreachable) {
    failure_.reason = CloseReason::kRefused;
  }
  return failure_;
}

}  // namespace banyan::net
