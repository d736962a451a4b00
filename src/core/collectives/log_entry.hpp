#pragma once

#include <deque>

#include "core/topology/view.hpp"
#include "wire/control_tree_generated.h"
#include "wire/frame.hpp"

namespace banyan {

// Orders the announcements of all roots of a tree.
struct LogPosition {
  Term term = 0;
  uint64_t sequence = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogEntry {
  // Copies the encoded Announcement in `bytes`. Returns nullopt if it is malformed.
  static std::optional<LogEntry> from_wire(const Bytes& bytes) {
    const auto envelope = decode_frame(bytes);
    const auto header = envelope ? unpack_header<wire::AnnouncementT>(*envelope) : std::nullopt;
    if (!header) return std::nullopt;
    return LogEntry{{header->term, header->sequence},
                    IndexSet::from_wire(header->recipients),
                    copy_frame(*envelope)};
  }

  LogPosition position;
  IndexSet recipients;
  Frame envelope;
};

using Log = std::deque<LogEntry>;

// Erases the leading entries up to and including `last_position`.
inline void trim_log(Log& log, LogPosition last_position) {
  while (!log.empty() && log.front().position <= last_position) log.pop_front();
}

}  // namespace banyan
