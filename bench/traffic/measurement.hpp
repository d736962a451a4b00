#pragma once

#include <array>
#include <ctime>
#include <string>

#include "job.hpp"

namespace banyan::bench {

inline constexpr size_t kSmallMessageSize = 64;
inline constexpr size_t kMediumMessageSize = size_t{16} << 10;
inline constexpr size_t kBulkMessageSize = size_t{1} << 20;

uint64_t get_time_ns(clockid_t clock = CLOCK_MONOTONIC);

// One rank's result of a case. Percentiles are accurate to about 1%.
struct Measurement {
  std::array<uint64_t, 1024> latency_histogram{};
  uint64_t worst_latency_ns = 0;
  uint64_t message_count = 0;
  uint64_t byte_count = 0;
  uint64_t elapsed_ns = 0;
  uint64_t relay_cpu_ns = 0;

  void record_latency(uint64_t start_ns);
  // Every rank of `group` gets the result of all.
  void merge_ranks(Group& group);
  std::string format_fields() const;
};

// Repeats `operation` for duration_ns, at least once, and records each latency.
template <typename Operation>
Measurement measure_alone(uint64_t duration_ns, Operation operation) {
  Measurement measurement;
  const uint64_t first_ns = get_time_ns();
  do {
    const uint64_t start_ns = get_time_ns();
    operation();
    measurement.record_latency(start_ns);
  } while (get_time_ns() - first_ns < duration_ns);
  return measurement;
}

// The same, with an equal number of repetitions on all ranks of `group`.
template <typename Operation>
Measurement measure_together(Group& group, uint64_t duration_ns, Operation operation) {
  constexpr int kRepetitionCount = 25;
  Measurement measurement;
  const uint64_t first_ns = get_time_ns();
  do {
    operation();  // absorbs the skew with which the ranks leave the allreduce
    for (int index = 0; index < kRepetitionCount; ++index) {
      const uint64_t start_ns = get_time_ns();
      operation();
      measurement.record_latency(start_ns);
    }
  } while (group.sum_value(get_time_ns() - first_ns >= duration_ns ? 1 : 0) == 0);
  return measurement;
}

// Calls send_message for duration_ns, then wait_for_receiver.
template <typename Send, typename Wait>
Measurement measure_stream(uint64_t duration_ns, size_t message_size, Send send_message,
                           Wait wait_for_receiver) {
  Measurement measurement;
  const uint64_t first_ns = get_time_ns();
  for (uint64_t start_ns = first_ns; start_ns - first_ns < duration_ns; start_ns = get_time_ns()) {
    send_message();
    measurement.record_latency(start_ns);
    ++measurement.message_count;
  }
  wait_for_receiver();
  measurement.byte_count = measurement.message_count * message_size;
  measurement.elapsed_ns = get_time_ns() - first_ns;
  return measurement;
}

}  // namespace banyan::bench
