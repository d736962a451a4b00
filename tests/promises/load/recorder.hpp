// A rank's record file: a sequence of Record, each followed by `range_count` rank ranges.
// Each record is one write(2), so it survives SIGKILL. records.py reads the format.
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>

#include "rank_set.hpp"

namespace promises {

enum class Event : uint8_t {
  kInit = 1,     // peer: node index; sequence: rank count; value: job map hash; ranges: job map
  kPut,          // sequence: round; value: size
  kFenceEnter,   // sequence: round; flags: kSubset, kLarge, kWireup; ranges: participants
  kFenceReturn,  // sequence: round; ranges: lost ranks
  kGet,          // peer: owner; sequence: round of the expected put; value: round of the result
  kSend,         // peer: destination; sequence; value: time of the call; flags: kHasRequest
  kWait,         // peer: destination; sequence
  kFlush,        // ranges: failed destinations
  kReceive,      // peer: source; sequence; value: time of the send call
  kView,         // value: epoch; ranges: dead ranks; flags: kFromWatcher
  kFinalize,
  kDisconnected,  // repeated while the process outlives its daemon
};

constexpr uint16_t kSubset = 1;
constexpr uint16_t kLarge = 2;
constexpr uint16_t kHasRequest = 4;
constexpr uint16_t kCorrupt = 8;
constexpr uint16_t kFromWatcher = 16;
constexpr uint16_t kWireup = 32;

constexpr uint16_t select_flag(bool is_set, uint16_t flag) { return is_set ? flag : 0; }

struct Record {
  Event event{};
  uint8_t status = 0;
  uint16_t flags = 0;
  uint32_t peer = 0;
  uint32_t sequence = 0;
  uint32_t range_count = 0;
  uint64_t time_us = 0;
  uint64_t value = 0;
};
static_assert(sizeof(Record) == 32);

uint64_t get_wall_time_us();

class Recorder {
 public:
  // The file stays open and locked until the process ends, which reveals a stray rank.
  explicit Recorder(const std::filesystem::path& directory);

  void append_record(Record record, banyan_status_t status, const RankSet& ranges = {}) const;

  // As append_record, but does not return after a status that the load cannot continue from.
  void record_result(Record record, banyan_status_t status, const RankSet& ranges = {}) const;

  // Reads, records and returns the dead set.
  RankSet record_view(uint16_t flags = 0);

 private:
  int descriptor_ = -1;
  std::mutex view_mutex_;
};

}  // namespace promises
