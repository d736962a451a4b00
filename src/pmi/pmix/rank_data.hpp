// A rank's committed PMIx data in the store: its keys and values as OpenPMIx packs them.
#pragma once

#include <string_view>

#include "wire/bytes.hpp"

namespace banyan::pmi {

// The NUL keeps it apart from every key of banyan_put.
inline constexpr std::string_view kRankDataKey("pmix\0", 5);

// An entry begins with what PMIx_Data_pack makes of its key: a count, a length and the characters.
// The library has no public type for unpacking the entries. An empty `packed_key` matches any data.
inline bool has_packed_key(ByteSpan data, std::string_view packed_key) {
  return !data.empty() && as_string_view(data).find(packed_key) != std::string_view::npos;
}

}  // namespace banyan::pmi
