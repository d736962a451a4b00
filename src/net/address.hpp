#pragma once

#include <asio/ip/address.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "core/base/transport.hpp"

namespace banyan::net {

using Address = asio::ip::address;

Endpoint make_endpoint(const std::vector<Address>& addresses, uint16_t port);
std::vector<Address> get_addresses(const Endpoint& endpoint);

struct InterfaceAddress {
  std::string interface_name;
  Address address;
};

// The addresses of the interfaces that are up, those with a carrier first. No IPv6 link-local ones.
std::vector<InterfaceAddress> list_interface_addresses();

// Returns the addresses to advertise, IPv4 first. With an empty `filter` these are all but
// loopback, or else loopback. With an interface name or a CIDR block they are the matching IPv4
// addresses, or else the matching IPv6 ones. Throws std::runtime_error if there is none.
std::vector<Address> select_addresses(const std::vector<InterfaceAddress>& candidates,
                                      const std::string& filter);

// Remembers which address of each host completed a handshake. Thread-safe.
class AddressCache {
 public:
  struct Ranking {
    std::vector<Address> addresses;
    // The first address has led to this host before.
    bool is_first_verified = false;
  };

  explicit AddressCache(const std::vector<InterfaceAddress>& local_addresses);

  // Puts the verified address first, then those nearest to the last one that worked on any host.
  // An address that this host has too goes last, because it leads to this host.
  Ranking rank_addresses(const std::vector<Address>& host_addresses) const;
  void record_success(const std::vector<Address>& host_addresses, const Address& address);
  bool is_local_host(const std::vector<Address>& host_addresses) const;

 private:
  bool is_local(const Address& address) const;

  std::vector<Address> local_addresses_;
  mutable std::mutex mutex_;
  std::map<std::vector<Address>, Address> verified_addresses_;
  std::optional<Address> last_remote_address_;
};

}  // namespace banyan::net
