#include "client/scan_optimizer.hpp"

#include <sched.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <utility>

#include "client/cancellation_guard.hpp"
#include "client/deadline.hpp"
#include "os/busy_poller.hpp"

namespace banyan::client {
namespace {

constexpr size_t kCacheLineSize = 64;
// In strides. The header goes first, because the value's address and size depend on it.
constexpr uint32_t kValueDistance = 2;
constexpr uint32_t kHeaderDistance = 6;
// The CPU's own prefetcher continues a longer value.
constexpr size_t kMaxPrefetchBytes = 4096;
// Fits a shared cache, and takes about ten times as long to read as a context switch in a VM.
constexpr size_t kWindowBytes = size_t{2} << 20;
// Several times what a task needs for a window, and less than a time slice.
constexpr int kMaxYieldMsPerTask = 1;
constexpr uint32_t kMaxSlowYieldCount = 2;
constexpr uint32_t kBackoffWindowCount = 512;

void prefetch_value(StoredValue value) {
  if (value.size == 0) return;
  const size_t size = std::min(value.size, kMaxPrefetchBytes);
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(value.data + offset);
    asm volatile("");  // GCC 12 deletes a loop that only prefetches
  }
}

}  // namespace

void ScanOptimizer::record_get(const StoreReader& store, uint32_t rank, std::string_view key,
                               size_t value_size, uint32_t local_rank_count) {
  // A scan may read several keys of each rank.
  if (const uint32_t stride = rank - std::exchange(last_rank_, rank); stride != 0) {
    is_scanning_ = std::exchange(stride_, stride) == stride;
  }
  if (!is_scanning_) return;
  store.prefetch_entry(rank + kHeaderDistance * stride_);
  prefetch_value(store.find_value(rank + kValueDistance * stride_, key));
  window_bytes_ += value_size;
  if (window_bytes_ < kWindowBytes) return;
  window_bytes_ = 0;
  if (skipped_window_count_ > 0) {
    --skipped_window_count_;
  } else {
    yield_shared_cpu(local_rank_count);
  }
}

// A yield to tasks that do not yield in turn forfeits this thread's share of the CPU. Each of them
// then runs for a whole time slice, which the duration of the yield reveals.
void ScanOptimizer::yield_shared_cpu(uint32_t local_rank_count) {
  if (cpu_count_ == 0) cpu_count_ = static_cast<uint32_t>(get_nprocs());
  if (local_rank_count < 2 * cpu_count_) return;
  const CancellationGuard guard;
  const uint32_t thread_count = os::SchedulerProbe::get_runnable_thread_count();
  if (thread_count == UINT32_MAX) return;
  const Deadline deadline(static_cast<int>(thread_count / cpu_count_) * kMaxYieldMsPerTask);
  sched_yield();
  slow_yield_count_ = deadline.has_passed() ? slow_yield_count_ + 1 : 0;
  if (slow_yield_count_ >= kMaxSlowYieldCount) skipped_window_count_ = kBackoffWindowCount;
}

}  // namespace banyan::client
