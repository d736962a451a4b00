#include "net/stream_rate_limiter.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace banyan::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 5ms;
constexpr Duration kEpochLength = 100ms;  // the default period of a CPU quota
constexpr Duration kDelayThreshold = 12ms;
constexpr double kMinStreamRate = 5e6;
constexpr double kDecreaseFactor = 0.88;
constexpr double kIncreaseFactor = 1.03;
constexpr double kPeakDecayFactor = 0.995;
constexpr double kMinShareOfPeak = 0.65;

}  // namespace

void StreamRateLimiter::record_fragment(int descriptor, size_t byte_count) {
  epoch_bytes_ += byte_count;
  if (sample_timer_.is_pending()) return;
  descriptor_ = descriptor;
  epoch_start_time_ = scheduler_.get_time();
  schedule_sample();
}

void StreamRateLimiter::schedule_sample() {
  sample_due_time_ = scheduler_.get_time() + kSampleInterval;
  sample_timer_.start(kSampleInterval, [this] { sample_delay(); });
}

void StreamRateLimiter::sample_delay() {
  const TimePoint now = scheduler_.get_time();
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size);
  max_delay_ = std::max<Duration>({max_delay_, now - sample_due_time_, info.tcpi_rtt * 1us});
  if (const Duration age = now - epoch_start_time_; age >= kEpochLength) {
    const double rate = static_cast<double>(std::exchange(epoch_bytes_, 0)) / (age / 1.0s);
    adjust_limit(rate);
    epoch_start_time_ = now;
    max_delay_ = {};
    if (rate < kMinStreamRate) return;
  }
  schedule_sample();
}

void StreamRateLimiter::adjust_limit(double rate) {
  peak_rate_ = rate < kMinStreamRate ? 0 : std::max(peak_rate_ * kPeakDecayFactor, rate);
  if (max_delay_ > kDelayThreshold) {
    const double current_rate = rate_limit_ > 0 ? std::min(rate, rate_limit_) : rate;
    rate_limit_ = std::max(kDecreaseFactor * current_rate, kMinShareOfPeak * peak_rate_);
  } else {
    rate_limit_ *= kIncreaseFactor;
  }
  if (rate_limit_ > 2 * peak_rate_) rate_limit_ = 0;
  const uint64_t limit = rate_limit_ > 0 ? static_cast<uint64_t>(rate_limit_) : UINT64_MAX;
  setsockopt(descriptor_, SOL_SOCKET, SO_MAX_PACING_RATE, &limit, sizeof limit);
}

}  // namespace banyan::net
