#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "core/base/transport.hpp"
#include "net/address.hpp"

namespace banyan::net {

// Blocks for at most `timeout`. Returns no address after that or on any failure.
std::vector<Address> resolve_host_within(const std::string& host_name,
                                         std::chrono::milliseconds timeout);

// Resolves host names and address literals without blocking the context's thread. Each lookup has a
// thread, so that a slow one delays no other.
class HostResolver {
 public:
  // On failure `error` is not empty and `endpoint` has no address.
  using Callback = std::function<void(const Endpoint& endpoint, const std::string& error)>;

  explicit HostResolver(asio::io_context& context);
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;
  // Does not wait for the threads, because getaddrinfo cannot be cancelled.
  ~HostResolver();

  // `callback` runs neither inline nor after the resolver's destruction.
  void resolve_host(const std::string& host_name, uint16_t port, Callback callback);

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace banyan::net
