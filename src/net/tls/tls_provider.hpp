#pragma once

namespace banyan::net {

// Replaces OpenSSL's default provider by one that forwards to it, but lists only the algorithms of
// our TLS configuration. OpenSSL instantiates every listed algorithm of a kind when the first is
// used, in quadratic time. Random bytes come from the kernel, which saves seeding OpenSSL's
// generators in each thread. Call it once, before any algorithm is used. Returns false on failure.
[[nodiscard]] bool restrict_openssl_algorithms();

}  // namespace banyan::net
