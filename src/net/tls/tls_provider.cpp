// RAND_set_rand_method is deprecated; its replacement still creates two generators per thread.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "net/tls/tls_provider.hpp"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/params.h>
#include <openssl/provider.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

#include "os/io/random.hpp"

namespace banyan::net {
namespace {

constexpr const char* kProviderName = "banyan";
// Each algorithm's first name. A ClientHello must list a signature algorithm, hence ED25519,
// which OpenSSL disables without ECDSA.
constexpr auto kAlgorithmNames = std::to_array<std::string_view>(
    {"SHA2-256", "AES-128-GCM", "HMAC", "TLS13-KDF", "X25519", "X448", "ED25519", "ECDSA"});

OSSL_PROVIDER* default_provider = nullptr;
// Indexed by operation. Each list ends with a zeroed entry.
std::array<std::vector<OSSL_ALGORITHM>, OSSL_OP_SIGNATURE + 1> algorithm_lists;

bool is_selected(std::string_view names) {
  return std::ranges::count(kAlgorithmNames, names.substr(0, names.find(':'))) != 0;
}

void select_algorithms(int operation) {
  int is_uncacheable = 0;
  for (const auto* algorithm =
           OSSL_PROVIDER_query_operation(default_provider, operation, &is_uncacheable);
       algorithm != nullptr && algorithm->algorithm_names != nullptr; ++algorithm) {
    if (is_selected(algorithm->algorithm_names)) algorithm_lists[operation].push_back(*algorithm);
  }
  algorithm_lists[operation].emplace_back();
}

const OSSL_ALGORITHM* query_operation(void* /*context*/, int operation, int* is_uncacheable) {
  *is_uncacheable = 0;
  return operation < std::ssize(algorithm_lists) ? algorithm_lists[operation].data() : nullptr;
}

// The only capability is the list of TLS groups.
int get_capabilities(void* /*context*/, const char* capability, OSSL_CALLBACK* callback,
                     void* argument) {
  auto forward_group = [&](const OSSL_PARAM* group) {
    const char* name = "";
    OSSL_PARAM_get_utf8_string_ptr(OSSL_PARAM_locate_const(group, OSSL_CAPABILITY_TLS_GROUP_ALG),
                                   &name);
    return is_selected(name) ? callback(group, argument) : 1;
  };
  return OSSL_PROVIDER_get_capabilities(
      default_provider, capability,
      [](const OSSL_PARAM* group, void* function) {
        return (*static_cast<decltype(forward_group)*>(function))(group);
      },
      &forward_group);
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** context) {
  static const std::array<OSSL_DISPATCH, 3> dispatch_table{
      {{OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(query_operation)},
       {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<void (*)()>(get_capabilities)}}};
  *functions = dispatch_table.data();
  *context = OSSL_PROVIDER_get0_provider_ctx(default_provider);
  return 1;
}

int generate_random_bytes(uint8_t* bytes, int size) {
  try {
    os::fill_random_bytes({bytes, static_cast<size_t>(size)});
  } catch (const std::system_error&) {
    return 0;
  }
  return 1;
}

}  // namespace

bool restrict_openssl_algorithms() {
  static constexpr RAND_METHOD kRandomMethod{.bytes = generate_random_bytes};
  if (RAND_set_rand_method(&kRandomMethod) != 1) return false;
  default_provider = OSSL_PROVIDER_load(nullptr, "default");
  if (default_provider == nullptr) return false;
  for (int operation = OSSL_OP_DIGEST; operation < std::ssize(algorithm_lists); ++operation) {
    select_algorithms(operation);
  }
  // Unloading only deactivates a provider: the library context keeps it and its state.
  return OSSL_PROVIDER_add_builtin(nullptr, kProviderName, initialize_provider) == 1 &&
         OSSL_PROVIDER_load(nullptr, kProviderName) != nullptr &&
         OSSL_PROVIDER_unload(default_provider) == 1;
}

}  // namespace banyan::net
