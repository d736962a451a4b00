// What a rank's library and its daemon agree on about messages. Header-only: libbanyan includes it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "rank_abi/rank_types.hpp"

namespace banyan {

inline constexpr uint32_t kMaxFragmentSize = 64 << 10;
// A library pauses delivery while it holds this cost of fragments that were not received yet.
inline constexpr size_t kRankBacklogLimit = size_t{32} << 20;
// Below this backlog, a library allows read-ahead when it requests a message.
inline constexpr size_t kRankReadAheadLimit = size_t{48} << 20;

// Windows count a fragment's cost: its bytes plus an upper estimate of its bookkeeping.
constexpr uint32_t get_fragment_cost(size_t size) { return static_cast<uint32_t>(size) + 192; }

// A message is one or more fragments with ascending offsets. Only an empty message has an empty
// fragment. Fragments of different peers interleave; those of one peer do not.
struct FragmentHeader {
  Rank peer = 0;  // the destination when sending, the source when receiving
  uint32_t tag = 0;
  uint32_t message_size = 0;
  uint32_t offset = 0;
  bool is_awaited = false;  // the sender may wait for the outcome, so it is reported without delay
};

// Points to the data of a fragment, keeps it valid, and owns kFragmentHeadroomSize writable bytes
// before it.
using FragmentBuffer = std::shared_ptr<uint8_t>;
inline constexpr size_t kFragmentHeadroomSize = 64;
// From this SendWindow::destination_cost on, a FragmentBuffer may stay in use after its delivery.
inline constexpr uint32_t kMinZeroCopyWindowCost = 1 << 20;

inline constexpr Rank kAnySource = UINT32_MAX;

// The progress of one rank's sends to `destination` since the previous SendOutcome.
struct SendOutcome {
  Rank destination = 0;
  uint32_t delivered_count = 0;   // this many of the oldest pending messages were delivered
  uint32_t released_cost = 0;     // returns to the send window
  bool is_lost = false;           // every other pending message, and every later one, has failed
  bool has_failed_offer = false;  // with is_lost: one of them has been offered but not sent
};

constexpr uint32_t get_overdraft_size(uint32_t fragment_size) { return (fragment_size + 7) / 8; }

// A rank may send a fragment while its unreleased cost, without that fragment, is below both.
//
// Slow receivers can take all of total_cost. A destination that awaits the rank's message then
// still gets an overdraft: one small fragment at a time. A destination that does not block in a
// receive from the rank chooses among the sources that have offered a message.
struct SendWindow {
  uint32_t total_cost = 0;
  uint32_t destination_cost = 0;
  uint32_t fragment_size = kMaxFragmentSize;  // the job's maximum

  constexpr uint32_t get_overdraft_size() const {
    return banyan::get_overdraft_size(fragment_size);
  }
  constexpr bool allows_overdraft(uint64_t unreleased_cost) const {
    return unreleased_cost < uint64_t{total_cost} + get_fragment_cost(fragment_size);
  }
};

}  // namespace banyan
