#include "net/host_resolver.hpp"

#include <fmt/format.h>
#include <nss.h>

#include <mutex>

#include "net/address.hpp"

namespace banyan::net {

void HostResolver::resolve_host(const std::string& host_name, uint16_t port, Callback callback) {
  // A static executable cannot safely load the host's NSS modules. These two are part of libc.
  static std::once_flag once;
  std::call_once(once, ::__nss_configure_lookup, "hosts", "files dns");
  using Resolver = asio::ip::tcp::resolver;
  resolver_->async_resolve(
      host_name, std::to_string(port), Resolver::numeric_service,
      [resolver = std::weak_ptr(resolver_), host_name, port, callback = std::move(callback)](
          const asio::error_code& error, const Resolver::results_type& results) {
        if (resolver.expired()) return;
        std::vector<Address> addresses;
        for (const auto& result : results) addresses.push_back(result.endpoint().address());
        callback(
            make_endpoint(addresses, port),
            error ? fmt::format("cannot resolve host '{}': {}", host_name, error.message()) : "");
      });
}

}  // namespace banyan::net
