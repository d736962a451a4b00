// Limits how many ranks take turns with the daemon, where many of them share a CPU.
//
// A get over the socket costs a context switch, whose price is the cache and TLB misses of the
// process that resumes. So ranks with a series of gets are served a few at a time, each for a
// quantum of gets, in round-robin order. The requests of the others stay in their sockets, since
// a read wakes the writer. While ranks wait and gets are fast, the daemon yields and then polls the
// active ones, so that their requests do not preempt them. journal/pmi1-speed.md has the figures.
#pragma once

#include <deque>
#include <unordered_map>

#include "core/base/scheduler.hpp"
#include "core/base/types.hpp"

namespace banyan::pmi {

size_t get_max_active_reader_count(uint32_t local_rank_count, uint32_t machine_node_count);

class ReaderScheduler {
 public:
  enum class RequestKind : uint8_t { kNone, kAnsweredGet, kDeferredGet, kOther };

  // Neither function calls handle_request inline.
  class Host {
   public:
    virtual ~Host() = default;
    // Reads and handles the request of `rank`, if it has written one.
    virtual RequestKind serve_request(Rank rank) = 0;
    // handle_request follows once the socket of `rank` is readable.
    virtual void wait_for_request(Rank rank) = 0;
  };

  // Short, because a rank that finishes early may spin while it waits for the others. A rank's
  // first quantum after any other request is served at once.
  static constexpr uint32_t kQuantumGetCount = 32;
  // Every series starts again after an interval with fewer requests. The active ranks have then
  // stopped reading, or wait for a CPU far longer than a context switch takes.
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(40);
  static constexpr uint32_t kMinIntervalRequestCount = 64;

  ReaderScheduler(Scheduler& scheduler, Host& host, size_t max_active_count);

  void handle_request(Rank rank);

 private:
  struct Reader {
    uint32_t series_length = 0;    // consecutive gets, up to kQuantumGetCount
    uint32_t remaining_count = 0;  // gets of its quantum; 0 unless it is active
  };

  // Returns whether `rank` had a request.
  bool serve_reader(Rank rank);
  void admit_readers();
  void poll_readers();
  void stop_polling();
  void schedule_tasks();
  void check_progress();

  Host& host_;
  size_t max_active_count_;
  Timer poll_timer_;
  Timer check_timer_;
  std::unordered_map<Rank, Reader> readers_;
  // Each rank is in one of these, or else in Host::wait_for_request.
  std::deque<Rank> waiting_ranks_;
  std::deque<Rank> polled_ranks_;
  size_t active_count_ = 0;
  uint32_t interval_request_count_ = 0;
  bool has_fast_gets_ = false;  // in the last interval
};

}  // namespace banyan::pmi
