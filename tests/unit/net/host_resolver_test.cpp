#include "net/host_resolver.hpp"

#include <gmock/gmock.h>

namespace banyan::net {
namespace {

TEST(HostResolverTest, TimeoutDoesNotApplyToTheHostsFile) {
  EXPECT_THAT(resolve_host_within("localhost", std::chrono::milliseconds(0)),
              testing::Contains(Address(asio::ip::address_v4::loopback())));
}

}  // namespace
}  // namespace banyan::net
