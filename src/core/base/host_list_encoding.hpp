// A list of host names in a size that depends on its runs, not on its length.
//
// Entries are separated by commas. "NAME" is one host. "NAME COUNT REPEAT" is COUNT hosts whose
// names count up from the last number in NAME, each REPEAT times: "n08 2 2" is n08, n08, n09, n09.
// The PMIx client contains this file, so it uses neither exceptions nor fmt.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace banyan {

// No name may be empty, or contain a comma or a space.
std::string encode_host_list(std::span<const std::string> hosts);
// Returns at most kMaxDecodedHostCount names.
std::vector<std::string> decode_host_list(std::string_view text);

// These two take time per run, not per host. A machine's name is a host without its USER@.
// The result is empty if `index` is past the list.
std::string find_machine_name(std::string_view text, size_t index);
std::optional<size_t> find_first_index(std::string_view text, std::string_view machine_name);

inline constexpr size_t kMaxDecodedHostCount = size_t{1} << 17;

}  // namespace banyan
