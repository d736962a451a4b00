#include "net/host_resolver.hpp"

#include <fmt/format.h>
#include <netdb.h>
#include <nss.h>
#include <strings.h>

#include <asio/detail/signal_blocker.hpp>
#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <cstring>
#include <future>
#include <map>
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

// Throws std::system_error.
std::vector<Address> look_up_addresses(const std::string& host_name) {
  asio::io_context context;
  std::vector<Address> addresses;
  for (const auto& result : Resolver(context).resolve(host_name, "0", Resolver::numeric_service)) {
    addresses.push_back(result.endpoint().address());
  }
  return addresses;
}

// The thread receives no signal. Throws std::system_error.
template <typename Function>
void start_detached_thread(Function function) {
  const asio::detail::signal_blocker blocker;
  std::thread(std::move(function)).detach();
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
  std::packaged_task<std::vector<Address>()> lookup(
      [host_name] { return look_up_addresses(host_name); });
  auto addresses = lookup.get_future();
  try {
    start_detached_thread(std::move(lookup));  // getaddrinfo cannot be cancelled
    // On a busy host the thread may not even have read /etc/hosts.
    if (addresses.wait_for(timeout) != std::future_status::ready) {
      return search_hosts_file(host_name);
    }
    return addresses.get();
  } catch (const std::system_error&) {
    return {};
  }
}

struct HostResolver::State {
  // Does nothing after the resolver's destruction. For any thread.
  static void post_result(const std::shared_ptr<State>& state, uint64_t lookup_id,
                          Endpoint endpoint, std::string error) {
    const std::scoped_lock lock(state->mutex);
    if (state->context == nullptr) return;
    asio::post(*state->context,
               [state, lookup_id, endpoint = std::move(endpoint), error = std::move(error)] {
                 if (const auto entry = state->callbacks.extract(lookup_id)) {
                   entry.mapped()(endpoint, error);
                 }
               });
  }

  std::mutex mutex;  // guards `context`; the other members are for the context's thread
  asio::io_context* context = nullptr;
  std::map<uint64_t, Callback> callbacks;
  uint64_t lookup_count = 0;
};

HostResolver::HostResolver(asio::io_context& context) : state_(std::make_shared<State>()) {
  state_->context = &context;
}

HostResolver::~HostResolver() {
  state_->callbacks.clear();
  const std::scoped_lock lock(state_->mutex);
  state_->context = nullptr;
}

void HostResolver::resolve_host(const std::string& host_name, uint16_t port, Callback callback) {
  restrict_name_services();
  const uint64_t lookup_id = state_->lookup_count++;
  state_->callbacks.emplace(
      lookup_id,
      [work = asio::make_work_guard(*state_->context), callback = std::move(callback)](
          const Endpoint& endpoint, const std::string& error) { callback(endpoint, error); });
  const auto report_error = [state = state_, lookup_id, host_name](const std::system_error& error) {
    State::post_result(
        state, lookup_id, {},
        fmt::format("cannot resolve host '{}': {}", host_name, error.code().message()));
  };
  try {
    start_detached_thread([state = state_, lookup_id, host_name, port, report_error] {
      try {
        State::post_result(state, lookup_id, make_endpoint(look_up_addresses(host_name), port), "");
      } catch (const std::system_error& error) {
        report_error(error);
      }
    });
  } catch (const std::system_error& error) {
    report_error(error);
  }
}

}  // namespace banyan::net
