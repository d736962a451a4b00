// One rank's phase times and get latencies, for record_host.py. If the variable WIREUP_TIMING_FILE
// is set, each rank appends one record to that file after the measured phases.
#pragma once

#include <err.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace banyan::bench {

// Each is the time at which the rank has completed that step.
enum class RankPhase : uint8_t { kStarted, kEntered, kReleased, kWiredUp };

class RankTiming {
 public:
  explicit RankTiming(uint64_t seed) : record_{.seed = seed} { end_phase(RankPhase::kStarted); }

  void end_phase(RankPhase phase) {
    record_.phase_times_ns[static_cast<size_t>(phase)] = get_time_ns();
  }

  template <typename Get>
  void time_get(Get get) {
    const uint64_t start_time_ns = get_time_ns();
    get();
    if (path_ != nullptr) ++record_.get_counts[get_bucket_index(get_time_ns() - start_time_ns)];
  }

  void append_record() const {
    if (path_ == nullptr) return;
    const int descriptor = open(path_, O_WRONLY | O_APPEND | O_CLOEXEC);
    if (descriptor < 0 || write(descriptor, &record_, sizeof record_) != sizeof record_) {
      err(EXIT_FAILURE, "cannot append to WIREUP_TIMING_FILE %s", path_);
    }
    close(descriptor);
  }

 private:
  static constexpr size_t kBucketsPerDoubling = 4;
  static constexpr size_t kBucketCount = 36 * kBucketsPerDoubling;

  // RECORD_FORMAT of record_host.py.
  struct Record {
    uint64_t seed = 0;
    std::array<uint64_t, 4> phase_times_ns{};
    std::array<uint32_t, kBucketCount> get_counts{};
  };

  // Bucket 4e + m starts at (4 + m) * 2^e ns.
  static size_t get_bucket_index(uint64_t latency_ns) {
    latency_ns = std::max<uint64_t>(latency_ns, kBucketsPerDoubling);
    const size_t exponent = std::bit_width(latency_ns) - std::bit_width(kBucketsPerDoubling);
    const size_t mantissa = (latency_ns >> exponent) - kBucketsPerDoubling;
    return std::min(exponent * kBucketsPerDoubling + mantissa, kBucketCount - 1);
  }

  [[nodiscard]] uint64_t get_time_ns() const {
    timespec time{};
    if (path_ != nullptr) clock_gettime(CLOCK_REALTIME, &time);
    return static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
  }

  const char* path_ = std::getenv("WIREUP_TIMING_FILE");
  Record record_;
};

}  // namespace banyan::bench
