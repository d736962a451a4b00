#include "measurement.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

namespace banyan::bench {
namespace {

constexpr double kBucketsPerOctave = 40;

double get_percentile_us(std::span<const uint64_t> histogram, uint64_t percent) {
  const uint64_t total_count = std::reduce(histogram.begin(), histogram.end());
  size_t bucket = 0;
  for (uint64_t count = histogram[0]; count * 100 < total_count * percent;) {
    count += histogram[++bucket];
  }
  return std::exp2(static_cast<double>(bucket) / kBucketsPerOctave);
}

double get_rate_per_s(uint64_t count, uint64_t duration_ns) {
  return static_cast<double>(count) * 1e9 / static_cast<double>(duration_ns);
}

}  // namespace

uint64_t get_time_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * uint64_t{1'000'000'000} + time.tv_nsec;
}

void Measurement::record_latency(uint64_t start_ns) {
  const uint64_t latency_ns = get_time_ns() - start_ns;
  const double latency_us = std::max(static_cast<double>(latency_ns) / 1e3, 1.0);
  const size_t bucket = std::lround(std::log2(latency_us) * kBucketsPerOctave);
  ++latency_histogram[std::min(bucket, latency_histogram.size() - 1)];
  worst_latency_ns = std::max(worst_latency_ns, latency_ns);
}

void Measurement::merge_ranks(Group& group) {
  group.reduce_values(latency_histogram, BANYAN_SUM);
  for (uint64_t* sum : {&message_count, &byte_count}) *sum = group.sum_value(*sum);
  for (uint64_t* maximum : {&worst_latency_ns, &elapsed_ns, &relay_cpu_ns}) {
    group.reduce_values({maximum, 1}, BANYAN_MAX);
  }
}

std::string Measurement::format_fields() const {
  std::string text = fmt::format("p50_us={:.0f} p99_us={:.0f} worst_us={}",
                                 get_percentile_us(latency_histogram, 50),
                                 get_percentile_us(latency_histogram, 99), worst_latency_ns / 1000);
  if (message_count > 0) {
    text += fmt::format(" messages_per_s={:.0f} megabytes_per_s={:.1f}",
                        get_rate_per_s(message_count, elapsed_ns),
                        get_rate_per_s(byte_count, elapsed_ns) / 1e6);
  }
  if (relay_cpu_ns > 0) {
    text += fmt::format(" messages_per_relay_cpu_s={:.0f}",
                        get_rate_per_s(message_count, relay_cpu_ns));
  }
  return text;
}

}  // namespace banyan::bench
