#include "cli/request/tree_request.hpp"

#include <gmock/gmock.h>

#include "cli/hosts/placement.hpp"
#include "cli/text/usage_error.hpp"

namespace banyan::cli {
namespace {

using testing::Pair;
using enum wire::SpawnMethod;

auto get_method_and_interface(const TreeRequest& request) {
  const auto tree =
      make_tree_spec(request, place_ranks(get_available_hosts(request), {}).node_hosts);
  return std::pair(tree.options->spawn_method, tree.options->interface);
}

TEST(TreeRequest, KeepsLocalTreesOnLoopback) {
  EXPECT_THAT(get_method_and_interface({}), Pair(Local, "lo"));
  EXPECT_THAT(get_method_and_interface({.hosts = {{"localhost"}}}), Pair(Local, "lo"));
  EXPECT_THAT(get_method_and_interface({.hosts = {{"a"}}, .spawn_method = Local}),
              Pair(Local, "lo"));
  EXPECT_THAT(get_method_and_interface({.spawn_method = Ssh}), Pair(Ssh, "lo"));
}

TEST(TreeRequest, SelectsSshForAnotherHostOrUser) {
  EXPECT_THAT(get_method_and_interface({.hosts = {{"localhost"}, {"remote"}}}), Pair(Ssh, ""));
  EXPECT_THAT(get_method_and_interface({.hosts = {{"user@localhost"}}}), Pair(Ssh, ""));
}

TEST(TreeRequest, SelectsTheAgentForAPortAndAKey) {
  EXPECT_THAT(get_method_and_interface({.hosts = {{"a"}}, .agent_port = 1, .agent_key = {1}}),
              Pair(Agent, ""));
  EXPECT_THROW(get_method_and_interface({.agent_port = 1}), UsageError);
}

}  // namespace
}  // namespace banyan::cli
