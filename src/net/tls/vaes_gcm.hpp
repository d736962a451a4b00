// OpenSSL 3.0 computes AES-GCM in 128-bit registers. This provider gives it the AVX-512 VAES
// implementation of the Intel IPsec Multi-Buffer library, for the calls that TLS 1.3 makes: a
// 12-byte IV, one piece of additional data and a 16-byte tag.
#pragma once

namespace banyan::net {

// Loads the provider once, and returns the property query that prefers it. Returns nullptr if the
// processor lacks VAES or the build lacks the library.
const char* load_vaes_gcm_provider();

}  // namespace banyan::net
