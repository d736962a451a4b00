#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <string>

#include "core/base/transport.hpp"

namespace banyan::net {

// Resolves host names and address literals without blocking the context's thread.
class HostResolver {
 public:
  // On failure `error` is not empty and `endpoint` has no address.
  using Callback = std::function<void(const Endpoint& endpoint, const std::string& error)>;

  explicit HostResolver(asio::io_context& context)
      : resolver_(std::make_shared<asio::ip::tcp::resolver>(context)) {}

  // `callback` runs neither inline nor after the resolver's destruction.
  void resolve_host(const std::string& host_name, uint16_t port, Callback callback);

 private:
  std::shared_ptr<asio::ip::tcp::resolver> resolver_;
};

}  // namespace banyan::net
