#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/address.hpp"
#include "net/tcp/connection.hpp"

namespace banyan::net {

// The connection attempts of one outgoing link: one per address, staggered, until a handshake
// completes. `observer` gets the attempts' events and passes them on to the dialer. A launch
// link whose connect is unanswered also gets hedges: further attempts at the same address.
class Dialer {
 public:
  struct Failure {
    CloseReason reason;
    std::string detail;
  };

  // `endpoint` has at least one address.
  Dialer(ConnectionContext& context, Connection::Observer& observer, AddressCache& address_cache,
         LinkId link, const Endpoint& endpoint, const Preamble& preamble);

  bool has_connected_attempt() const;
  bool is_stalled() const;
  // Destroying the dialer then closes the other attempts.
  void record_success(const Connection& established_attempt);
  // Returns the failure of the whole link, once that is certain.
  std::optional<Failure> handle_failure(Connection& attempt, CloseReason reason,
                                        const std::string& detail);

 private:
  void start_attempt();
  void connect_to(const Address& address);
  void schedule_hedge(uint32_t remaining_count);
  void handle_stagger_timeout();

  ConnectionContext& context_;
  Connection::Observer& observer_;
  AddressCache& address_cache_;
  LinkId link_;
  Preamble preamble_;
  std::vector<Address> host_addresses_;
  uint16_t port_;
  std::optional<Address> verified_address_;
  std::optional<Address> preferred_address_;
  std::deque<Address> untried_addresses_;
  std::vector<std::shared_ptr<Connection>> attempts_;
  Timer stagger_timer_;
  Timer hedge_timer_;
  uint32_t reset_count_ = 0;
  bool has_tree_network_refusal_ = false;
  // The reason stays kRefused only while every address has refused.
  Failure failure_{CloseReason::kRefused};
};

}  // namespace banyan::net
