// A list of host names in a size that depends on its runs, not on its length.
//
// Entries are separated by commas. "NAME" is one host. "NAME COUNT REPEAT" is COUNT hosts whose
// names count up from the last number in NAME, each REPEAT times: "n08 2 2" is n08, n08, n09, n09.
// The PMIx client contains this file, so it uses neither exceptions nor fmt.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace banyan {

// No name may be empty, or contain a comma or a space.
std::string encode_host_list(std::span<const std::string> hosts);
// Returns at most kMaxDecodedHostCount names.
std::vector<std::string> decode_host_list(std::string_view text);

inline constexpr size_t kMaxDecodedHostCount = size_t{1} << 17;

}  // namespace banyan
