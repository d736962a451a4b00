#include "daemon/ranks/rank_front_end.hpp"

#include "os/io/io.hpp"

namespace banyan {

os::FileDescriptor RankInheritance::add_socket(const char* variable_name) {
  auto [daemon_end, rank_end] = os::create_socket_pair();
  descriptors.push_back({variable_name, std::make_shared<os::FileDescriptor>(std::move(rank_end))});
  return std::move(daemon_end);
}

}  // namespace banyan
