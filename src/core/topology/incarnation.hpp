// An incarnation identifies one process of a tree. That of a daemon consists of a prefix and a
// random suffix. Each launch has a random first prefix, and its slots count up from that, so the
// node table needs only the suffixes. Those tell apart the daemons of a repeated spawn.
#pragma once

#include <cstdint>

namespace banyan {

inline constexpr unsigned kIncarnationSuffixBits = 16;

constexpr uint64_t get_incarnation_prefix(uint64_t incarnation) {
  return incarnation >> kIncarnationSuffixBits;
}

// Uses the low bits of `prefix` and of `suffix`.
constexpr uint64_t make_incarnation(uint64_t prefix, uint64_t suffix) {
  return prefix << kIncarnationSuffixBits | static_cast<uint16_t>(suffix);
}

}  // namespace banyan
