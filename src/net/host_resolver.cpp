#include "net/host_resolver.hpp"

#include <fmt/format.h>
#include <netdb.h>
#include <nss.h>
#include <strings.h>

#include <cstring>
#include <future>
#include <mutex>
#include <thread>

namespace banyan::net {
namespace {

using Resolver = asio::ip::tcp::resolver;

// A static executable cannot safely load the host's NSS modules. These two are part of libc.
void restrict_name_services() {
  static std::once_flag once;
  std::call_once(once, ::__nss_configure_lookup, "hosts", "files dns");
}

std::vector<Address> list_addresses(const Resolver::results_type& results) {
  std::vector<Address> addresses;
  for (const auto& result : results) addresses.push_back(result.endpoint().address());
  return addresses;
}

// Only /etc/hosts can be enumerated, and only its IPv4 entries.
std::vector<Address> search_hosts_file(const std::string& host_name) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  std::vector<Address> addresses;
  while (const hostent* entry = ::gethostent()) {
    bool has_name = ::strcasecmp(entry->h_name, host_name.c_str()) == 0;
    for (char** alias = entry->h_aliases; *alias != nullptr; ++alias) {
      has_name |= ::strcasecmp(*alias, host_name.c_str()) == 0;
    }
    if (!has_name || entry->h_addrtype != AF_INET) continue;
    asio::ip::address_v4::bytes_type bytes;
    std::memcpy(bytes.data(), entry->h_addr_list[0], bytes.size());
    addresses.emplace_back(asio::ip::address_v4(bytes));
  }
  ::endhostent();
  return addresses;
}

}  // namespace

std::vector<Address> resolve_host_within(const std::string& host_name,
                                         std::chrono::milliseconds timeout) {
  restrict_name_services();
  std::packaged_task<std::vector<Address>()> lookup([host_name] {
    asio::io_context context;
    return list_addresses(Resolver(context).resolve(host_name, "0", Resolver::numeric_service));
  });
  auto addresses = lookup.get_future();
  try {
    std::thread(std::move(lookup)).detach();  // getaddrinfo cannot be cancelled
    // On a busy host the thread may not even have read /etc/hosts.
    if (addresses.wait_for(timeout) != std::future_status::ready) {
      return search_hosts_file(host_name);
    }
    return addresses.get();
  } catch (const std::system_error&) {
    return {};
  }
}

void HostResolver::resolve_host(const std::string& host_name, uint16_t port, Callback callback) {
  restrict_name_services();
  resolver_->async_resolve(
      host_name, std::to_string(port), Resolver::numeric_service,
      [resolver = std::weak_ptr(resolver_), host_name, port, callback = std::move(callback)](
          const asio::error_code& error, const Resolver::results_type& results) {
        if (resolver.expired()) return;
        callback(
            make_endpoint(list_addresses(results), port),
            error ? fmt::format("cannot resolve host '{}': {}", host_name, error.message()) : "");
      });
}

}  // namespace banyan::net
