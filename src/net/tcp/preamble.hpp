#pragma once

#include <array>
#include <cstdint>

#include "wire/bytes.hpp"

namespace banyan::net {

inline constexpr size_t kServiceCount = 4;
// Such a connection carries one ExitReport (exit_report.hpp), and no TLS.
inline constexpr uint8_t kExitReportService = kServiceCount;

// The first bytes that a client sends, and its TLS PSK identity.
struct Preamble {
  // The last character is the protocol version.
  static constexpr std::array<char, 7> kMagic{'b', 'a', 'n', 'y', 'a', 'n', '1'};

  std::array<char, 7> magic = kMagic;
  uint8_t service = 0;
  uint64_t incarnation = 0;

  ByteSpan get_bytes() const { return {reinterpret_cast<const uint8_t*>(this), sizeof *this}; }
};

static_assert(sizeof(Preamble) == 16);

// A server's whole answer to a preamble that names another incarnation. No TLS record starts so.
inline constexpr uint8_t kOtherIncarnationReply = 0;

}  // namespace banyan::net
