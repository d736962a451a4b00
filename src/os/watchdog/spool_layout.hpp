// What a daemon (pipe_spool.hpp) shares with its watchdog (spool_recovery.hpp).
//
// The spool is one sparse memory file. It starts with a SpoolState per stream, and each stream has
// a range of it in which a byte stays from its removal from the pipe until it is in the file.
// splice needs a pipe at one end, so all terminals are read through one relay pipe.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>

namespace banyan::os {

// The daemon can be killed between any two stores. Offsets are those of the spool.
struct SpoolState {
  std::atomic<uint64_t> stream_id;  // 0: the watchdog must forget the stream
  std::atomic<bool> is_pipe_open;
  // If not, the bytes from written_offset on are only in the daemon's memory.
  std::atomic<bool> has_spooled_bytes;
  std::atomic<bool> is_reading;   // with a call that does not update read_offset itself
  std::atomic<bool> is_relaying;  // the relay pipe's bytes precede those of this stream's terminal
  loff_t read_offset;
  std::atomic<loff_t> written_offset;
  // While this exceeds written_offset, a write is in progress. It has found the file's size to be
  // previous_file_size.
  std::atomic<loff_t> write_end_offset;
  std::atomic<loff_t> previous_file_size;
  loff_t max_offset;
  bool may_be_truncated;
};

inline constexpr loff_t kSpoolRangeSize = loff_t{1} << 48;
// The states take the first range, and the last would end at the largest offset.
using SpoolStates = std::array<SpoolState, (INT64_MAX / kSpoolRangeSize) - 1>;

// A packet to the watchdog. All types but kStatesChanged come with a descriptor.
struct SpoolMessage {
  enum class Type : uint32_t { kNone, kSpool, kRelay, kPipe, kFile, kStatesChanged };

  Type type = Type::kNone;
  uint32_t state_index = 0;
  uint64_t stream_id = 0;
};

}  // namespace banyan::os
