#include "report.hpp"

#include <err.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <fstream>
#include <limits>
#include <nlohmann/json.hpp>

namespace floor_probe {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kSpawnSeconds = 0.05;

double compute_median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

Json summarize_sample(const Sample& sample) {
  std::vector<double> durations_s;
  uint64_t process_count = 0;
  uint64_t byte_count = 0;
  for (const MachineResult& machine : sample.machines) {
    durations_s.push_back(machine.duration_s);
    process_count += machine.process_count;
    byte_count += machine.byte_count;
  }
  const auto [fastest, slowest] =
      std::ranges::minmax(sample.machines, {}, &MachineResult::duration_s);
  return {{"pattern", sample.pattern},      {"method", sample.method},
          {"min_s", fastest.duration_s},    {"median_s", compute_median(durations_s)},
          {"max_s", slowest.duration_s},    {"slowest_index", slowest.host_index},
          {"process_count", process_count}, {"byte_count", byte_count}};
}

// The slowest machine's time in the best sample of `pattern`. Every sample starts the processes, so
// all count for the empty pattern.
double find_best_time_s(const Json& samples, const std::string& pattern) {
  double time_s = std::numeric_limits<double>::infinity();
  for (const Json& sample : samples) {
    if (!pattern.empty() && sample["pattern"] != pattern) continue;
    time_s = std::min(time_s, sample["max_s"].get<double>());
  }
  return time_s;
}

Json build_report(const Options& options, const std::vector<Sample>& samples) {
  // bit_width(n) equals ceil(log2(n + 1)).
  const double spawn_schedule_s = kSpawnSeconds * std::bit_width(options.get_node_count());
  Json report{{"host_count", options.hosts.size()},       {"node_count", options.get_node_count()},
              {"ranks_per_node", options.ranks_per_node}, {"value_size", options.value_size},
              {"table_bytes", options.get_table_bytes()}, {"spawn_schedule_s", spawn_schedule_s}};
  Json summaries;
  for (const Sample& sample : samples) summaries.push_back(summarize_sample(sample));
  report["launch_floor_s"] = spawn_schedule_s + find_best_time_s(summaries, "");
  report["floors_s"] = Json::object();
  for (const std::string& pattern : options.patterns) {
    report["floors_s"][pattern] = spawn_schedule_s + find_best_time_s(summaries, pattern);
  }
  report["samples"] = std::move(summaries);
  return report;
}

void print_sample(const Options& options, const Json& sample) {
  const std::string pattern = sample["pattern"];
  const std::string label =
      pattern.empty() ? "processes only" : pattern + ", " + sample["method"].get<std::string>();
  std::printf("  %-22s min %.3f s, median %.3f s, max %.3f s (%s)\n", label.c_str(),
              sample["min_s"].get<double>(), sample["median_s"].get<double>(),
              sample["max_s"].get<double>(), options.hosts.at(sample["slowest_index"]).c_str());
}

}  // namespace

void print_report(const Options& options, const std::vector<Sample>& samples) {
  const Json report = build_report(options, samples);
  std::printf("%zu machines, %zu nodes x %zu ranks, table %.1f MB, spawn schedule %.2f s\n",
              options.hosts.size(), options.get_node_count(), options.ranks_per_node,
              options.get_table_bytes() / 1e6, report["spawn_schedule_s"].get<double>());
  for (const Json& sample : report["samples"]) print_sample(options, sample);
  std::printf("launch floor: %.3f s\n", report["launch_floor_s"].get<double>());
  for (const std::string& pattern : options.patterns) {
    std::printf("floor of %s: %.3f s\n", pattern.c_str(),
                report["floors_s"][pattern].get<double>());
  }
  std::puts(report.dump().c_str());
  if (options.json_path.empty()) return;
  std::ofstream file(options.json_path);
  file << report.dump(2) << '\n' << std::flush;
  if (!file) err(EXIT_FAILURE, "cannot write %s", options.json_path.c_str());
}

}  // namespace floor_probe
