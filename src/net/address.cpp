#include "net/address.hpp"

#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>

namespace banyan::net {
namespace {

constexpr size_t kMaxAdvertisedAddressCount = 16;

using Ipv6Bytes = asio::ip::address_v6::bytes_type;

wire::IpAddress encode_address(const Address& address) {
  const auto mapped =
      address.is_v4() ? make_address_v6(asio::ip::v4_mapped, address.to_v4()) : address.to_v6();
  const auto words = std::bit_cast<std::array<uint64_t, 2>>(mapped.to_bytes());
  return {be64toh(words[0]), be64toh(words[1])};
}

Address decode_address(const wire::IpAddress& encoded) {
  const asio::ip::address_v6 address(
      std::bit_cast<Ipv6Bytes>(std::array{htobe64(encoded.high()), htobe64(encoded.low())}));
  if (address.is_v4_mapped()) return make_address_v4(asio::ip::v4_mapped, address);
  return address;
}

// Counts the bits of the IPv6 form.
int get_common_prefix_length(const Address& left_address, const Address& right_address) {
  const wire::IpAddress left = encode_address(left_address);
  const wire::IpAddress right = encode_address(right_address);
  if (left.high() != right.high()) return std::countl_zero(left.high() ^ right.high());
  return 64 + std::countl_zero(left.low() ^ right.low());
}

bool is_in_block(const Address& address, const std::string& block) {
  const size_t slash_index = block.find('/');
  asio::error_code error;
  const Address network = asio::ip::make_address(block.substr(0, slash_index), error);
  const int bit_count = network.is_v4() ? 32 : 128;
  int prefix_length = -1;
  const char* end = block.data() + block.size();
  if (error || std::from_chars(block.data() + slash_index + 1, end, prefix_length).ptr != end ||
      prefix_length < 0 || prefix_length > bit_count) {
    throw std::runtime_error(fmt::format("interface '{}' is not a valid CIDR block", block));
  }
  return address.is_v4() == network.is_v4() &&
         get_common_prefix_length(address, network) >= 128 - bit_count + prefix_length;
}

bool matches_filter(const InterfaceAddress& candidate, const std::string& filter) {
  if (filter.find('/') != std::string::npos) return is_in_block(candidate.address, filter);
  return filter.empty() || candidate.interface_name == filter;
}

// Removes the addresses that satisfy `predicate`, unless all of them do.
void erase_unless_all(std::vector<Address>& addresses, bool (Address::*predicate)() const) {
  if (!std::ranges::all_of(addresses, predicate)) std::erase_if(addresses, std::mem_fn(predicate));
}

bool is_on_subnet(const Address& address, const InterfaceAddress& interface) {
  return get_common_prefix_length(address, interface.address) >= interface.prefix_length;
}

}  // namespace

Endpoint make_endpoint(const std::vector<Address>& addresses, uint16_t port) {
  Endpoint endpoint;
  std::ranges::transform(addresses, std::back_inserter(endpoint.addresses), encode_address);
  endpoint.port = port;
  return endpoint;
}

std::vector<Address> get_addresses(const Endpoint& endpoint) {
  std::vector<Address> addresses;
  std::ranges::transform(endpoint.addresses, std::back_inserter(addresses), decode_address);
  return addresses;
}

std::vector<Address> select_addresses(const std::vector<InterfaceAddress>& candidates,
                                      const std::string& filter) {
  std::vector<Address> addresses;
  for (const auto& candidate : candidates) {
    if (matches_filter(candidate, filter)) addresses.push_back(candidate.address);
  }
  if (addresses.empty()) {
    throw std::runtime_error(
        filter.empty()
            ? "no network interface is up"
            : fmt::format("no local address matches interface '{}', or it is down", filter));
  }
  if (!filter.empty()) erase_unless_all(addresses, &Address::is_v6);
  if (filter == "lo") {
    std::erase_if(addresses, std::not_fn(&Address::is_loopback));
  } else {
    erase_unless_all(addresses, &Address::is_loopback);
  }
  std::ranges::stable_partition(addresses, &Address::is_v4);
  addresses.resize(
      addresses.at(0).is_loopback() ? 1 : std::min(addresses.size(), kMaxAdvertisedAddressCount));
  return addresses;
}

std::optional<InterfaceAddress> find_interface(const std::vector<InterfaceAddress>& candidates,
                                               const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    const auto candidate = std::ranges::find(candidates, address, &InterfaceAddress::address);
    if (candidate != candidates.end() && !address.is_loopback()) return *candidate;
  }
  return std::nullopt;
}

AddressCache::AddressCache(const std::vector<InterfaceAddress>& local_addresses,
                           std::optional<InterfaceAddress> named_interface)
    : local_addresses_(local_addresses), named_interface_(std::move(named_interface)) {}

bool AddressCache::is_local(const Address& address) const {
  return std::ranges::count(local_addresses_, address, &InterfaceAddress::address) != 0;
}

bool AddressCache::is_on_tree_network(const std::vector<Address>& host_addresses,
                                      const Address& address) const {
  const auto subnet = std::ranges::find_if(
      local_addresses_, [&](const auto& local) { return is_on_subnet(address, local); });
  if (subnet == local_addresses_.end() || is_local(address)) return false;
  const std::scoped_lock lock(mutex_);
  bool has_reached_host = false;
  for (const auto& [addresses, verified_address] : verified_addresses_) {
    if (is_local(verified_address)) continue;
    if (is_on_subnet(verified_address, *subnet)) return true;
    has_reached_host = true;
  }
  return !has_reached_host && address == host_addresses.front();
}

bool AddressCache::is_on_named_subnet(const Address& address) const {
  return named_interface_ && is_on_subnet(address, *named_interface_);
}

bool AddressCache::is_local_host(const std::vector<Address>& host_addresses) const {
  return std::ranges::all_of(host_addresses,
                             [this](const Address& address) { return is_local(address); });
}

AddressCache::Ranking AddressCache::rank_addresses(
    const std::vector<Address>& host_addresses) const {
  const std::scoped_lock lock(mutex_);
  const auto verified = verified_addresses_.find(host_addresses);
  Ranking ranking{host_addresses, verified != verified_addresses_.end()};
  std::ranges::stable_sort(ranking.addresses, std::greater(), [&](const Address& address) {
    return std::tuple(
        ranking.is_first_verified && verified->second == address, !is_local(address),
        is_on_named_subnet(address),
        last_remote_address_ ? get_common_prefix_length(address, *last_remote_address_) : 0);
  });
  ranking.is_first_on_named_subnet = is_on_named_subnet(ranking.addresses.front());
  return ranking;
}

void AddressCache::record_success(const std::vector<Address>& host_addresses,
                                  const Address& address) {
  const std::scoped_lock lock(mutex_);
  verified_addresses_.insert_or_assign(host_addresses, address);
  if (!named_interface_ && !is_local(address)) last_remote_address_ = address;
}

}  // namespace banyan::net
