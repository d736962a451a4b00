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
  int prefix_length = 128;  // of the subnet, in the bits of the IPv6 form
};

// The addresses of the interfaces that are up, those with a carrier first. No IPv6 link-local ones.
//
// Unlike getifaddrs, it does not need the kernel's RTNL mutex, from Linux 6.9 on. That mutex is
// shared by all network namespaces, and the removal of a container can hold it for a second, which
// would delay each command and each new root.
std::vector<InterfaceAddress> list_interface_addresses();

// Returns the addresses to advertise, IPv4 first. With an empty `filter` these are all but
// loopback, or else loopback. With an interface name or a CIDR block they are the matching IPv4
// addresses, or else the matching IPv6 ones. Throws std::runtime_error if there is none.
std::vector<Address> select_addresses(const std::vector<InterfaceAddress>& candidates,
                                      const std::string& filter);

// Returns the candidate, other than loopback, that has the first possible one of `addresses`.
std::optional<InterfaceAddress> find_interface(const std::vector<InterfaceAddress>& candidates,
                                               const std::vector<Address>& addresses);

// Remembers which address of each host completed a handshake. Thread-safe.
class AddressCache {
 public:
  struct Ranking {
    std::vector<Address> addresses;
    // The first address has led to this host before.
    bool is_first_verified = false;
    // The first address is on the subnet of named_interface.
    bool is_first_on_named_subnet = false;
  };

  // named_interface has the address to which this host's name resolves.
  explicit AddressCache(const std::vector<InterfaceAddress>& local_addresses,
                        std::optional<InterfaceAddress> named_interface = std::nullopt);

  // Puts the verified address first. With a named_interface, those on its subnet follow, and then
  // the host's own order, which begins with its named address. Without one, those nearest to the
  // last address that worked on any host follow.
  // An address that this host has too goes last, because it leads to this host.
  Ranking rank_addresses(const std::vector<Address>& host_addresses) const;
  void record_success(const std::vector<Address>& host_addresses, const Address& address);
  bool is_local_host(const std::vector<Address>& host_addresses) const;
  // Whether `address` of a host is on the tree's network: a local subnet on which some host has
  // been reached. Before any has, only the host's first address can be.
  bool is_on_tree_network(const std::vector<Address>& host_addresses, const Address& address) const;

 private:
  bool is_local(const Address& address) const;
  bool is_on_named_subnet(const Address& address) const;

  std::vector<InterfaceAddress> local_addresses_;
  std::optional<InterfaceAddress> named_interface_;
  mutable std::mutex mutex_;
  std::map<std::vector<Address>, Address> verified_addresses_;
  std::optional<Address> last_remote_address_;
};

}  // namespace banyan::net
