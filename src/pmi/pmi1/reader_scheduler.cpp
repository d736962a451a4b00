#include "pmi/pmi1/reader_scheduler.hpp"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "os/scheduling/scheduling.hpp"

namespace banyan::pmi {
namespace {

// The daemon's other events wait for this many gets at most.
constexpr uint32_t kMaxPolledGetCount = 32;

}  // namespace

size_t get_max_active_reader_count(uint32_t local_rank_count, uint32_t machine_node_count) {
  constexpr size_t kActiveReadersPerCpu = 4;
  // With fewer ranks the caches hold them all, and a yield would give a spinning rank a time slice.
  if (!os::are_cpus_oversubscribed(local_rank_count * machine_node_count)) return SIZE_MAX;
  return kActiveReadersPerCpu * std::max(1U, os::get_allowed_cpu_count() / machine_node_count);
}

ReaderScheduler::ReaderScheduler(Scheduler& scheduler, Host& host, size_t max_active_count)
    : host_(host),
      max_active_count_(max_active_count),
      poll_timer_(scheduler),
      check_timer_(scheduler) {}

void ReaderScheduler::handle_request(Rank rank) {
  const Reader& reader = readers_[rank];
  if (reader.series_length < kQuantumGetCount || reader.remaining_count > 0) {
    serve_reader(rank);
  } else {
    waiting_ranks_.push_back(rank);
  }
  admit_readers();
  schedule_tasks();
}

bool ReaderScheduler::serve_reader(Rank rank) {
  Reader& reader = readers_[rank];
  const RequestKind kind = host_.serve_request(rank);
  if (kind != RequestKind::kNone) {
    reader.series_length =
        kind == RequestKind::kOther ? 0 : std::min(reader.series_length + 1, kQuantumGetCount);
    ++interval_request_count_;
    if (reader.remaining_count > 0) {
      reader.remaining_count = kind == RequestKind::kAnsweredGet ? reader.remaining_count - 1 : 0;
      if (reader.remaining_count == 0) --active_count_;
    }
  }
  if (reader.remaining_count > 0 && has_fast_gets_ && !waiting_ranks_.empty()) {
    polled_ranks_.push_back(rank);
  } else {
    host_.wait_for_request(rank);
  }
  return kind != RequestKind::kNone;
}

void ReaderScheduler::admit_readers() {
  while (!waiting_ranks_.empty() && active_count_ < max_active_count_) {
    const Rank rank = waiting_ranks_.front();
    waiting_ranks_.pop_front();
    readers_[rank].remaining_count = kQuantumGetCount;
    ++active_count_;
    serve_reader(rank);
  }
}

void ReaderScheduler::poll_readers() {
  for (uint32_t get_count = 0; get_count < kMaxPolledGetCount && !polled_ranks_.empty();) {
    ::sched_yield();
    const uint32_t previous_get_count = get_count;
    for (size_t count = polled_ranks_.size(); count > 0; --count) {
      const Rank rank = polled_ranks_.front();
      polled_ranks_.pop_front();
      get_count += serve_reader(rank) ? 1 : 0;
    }
    if (get_count == previous_get_count) stop_polling();
    admit_readers();
  }
  schedule_tasks();
}

void ReaderScheduler::stop_polling() {
  for (const Rank rank : std::exchange(polled_ranks_, {})) host_.wait_for_request(rank);
}

void ReaderScheduler::schedule_tasks() {
  if (!polled_ranks_.empty()) poll_timer_.start_unless_pending({}, [this] { poll_readers(); });
  if (waiting_ranks_.empty() || check_timer_.is_pending()) return;
  interval_request_count_ = 0;
  check_timer_.start(kCheckInterval, [this] { check_progress(); });
}

void ReaderScheduler::check_progress() {
  has_fast_gets_ = interval_request_count_ >= kMinIntervalRequestCount;
  if (!has_fast_gets_) {
    stop_polling();
    readers_.clear();
    active_count_ = 0;
    for (const Rank rank : std::exchange(waiting_ranks_, {})) serve_reader(rank);
  }
  schedule_tasks();
}

}  // namespace banyan::pmi
