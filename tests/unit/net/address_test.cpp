#include "net/address.hpp"

#include <gtest/gtest.h>

namespace banyan::net {
namespace {

using asio::ip::make_address;

std::vector<Address> parse_addresses(std::initializer_list<const char*> texts) {
  std::vector<Address> addresses;
  for (const char* text : texts) addresses.push_back(make_address(text));
  return addresses;
}

std::vector<InterfaceAddress> make_interfaces() {
  return {{"lo", make_address("127.0.0.1")},       {"lo", make_address("::1")},
          {"lo", make_address("192.0.2.9")},       {"ib0", make_address("fd00::7")},
          {"docker0", make_address("172.17.0.1")}, {"eth0", make_address("10.1.0.7")}};
}

TEST(AddressTest, SelectsByDefaultByNameAndByBlock) {
  auto interfaces = make_interfaces();
  EXPECT_EQ(select_addresses(interfaces, ""),
            parse_addresses({"192.0.2.9", "172.17.0.1", "10.1.0.7", "fd00::7"}));
  EXPECT_EQ(select_addresses(interfaces, "lo"), parse_addresses({"127.0.0.1"}));
  EXPECT_EQ(select_addresses(interfaces, "ib0"), parse_addresses({"fd00::7"}));
  EXPECT_EQ(select_addresses(interfaces, "10.0.0.0/15"), parse_addresses({"10.1.0.7"}));
  EXPECT_EQ(select_addresses(interfaces, "fd00::/8"), parse_addresses({"fd00::7"}));
  for (const char* filter : {"10.0.0.0/16", "10.0.0.0/", "10.0.0/8", "10.0.0.0/8x", "eth"}) {
    EXPECT_THROW(select_addresses(interfaces, filter), std::runtime_error) << filter;
  }
  interfaces.resize(2);
  EXPECT_EQ(select_addresses(interfaces, ""), parse_addresses({"127.0.0.1"}));
}

TEST(AddressTest, EndpointKeepsBothFamilies) {
  const auto addresses = parse_addresses({"10.1.2.3", "fd00::1:2"});
  EXPECT_EQ(get_addresses(make_endpoint(addresses, 1)), addresses);
}

TEST(AddressTest, CachePrefersTheNetworkThatWorkedAndAvoidsLocalAddresses) {
  AddressCache cache(make_interfaces());
  const auto first_host = parse_addresses({"172.17.0.1", "192.168.0.8", "10.1.0.8"});
  cache.record_success(first_host, first_host[2]);
  EXPECT_TRUE(cache.rank_addresses(first_host).is_first_verified);
  const auto ranking =
      cache.rank_addresses(parse_addresses({"172.17.0.1", "192.168.0.9", "10.1.0.9"}));
  EXPECT_EQ(ranking.addresses, parse_addresses({"10.1.0.9", "192.168.0.9", "172.17.0.1"}));
  EXPECT_FALSE(ranking.is_first_verified);
}

TEST(AddressTest, CachePrefersTheNamedSubnetAndThenTheOrderOfTheHost) {
  AddressCache cache(make_interfaces(),
                     InterfaceAddress{"eth0", make_address("10.1.0.7"), 96 + 16});
  // The launch host is reachable only over another network.
  cache.record_success(parse_addresses({"192.168.0.1"}), make_address("192.168.0.1"));
  const auto ranking = cache.rank_addresses(parse_addresses({"192.168.0.9", "10.1.9.9"}));
  EXPECT_EQ(ranking.addresses, parse_addresses({"10.1.9.9", "192.168.0.9"}));
  EXPECT_TRUE(ranking.is_first_on_named_subnet);
  const auto routed_host = parse_addresses({"172.20.0.9", "192.168.0.9", "10.2.0.9"});
  EXPECT_EQ(cache.rank_addresses(routed_host).addresses, routed_host);
  EXPECT_FALSE(cache.rank_addresses(routed_host).is_first_on_named_subnet);
}

}  // namespace
}  // namespace banyan::net
