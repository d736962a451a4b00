#include "report.hpp"

#include <err.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <fstream>
#include <nlohmann/json.hpp>

namespace floor_probe {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kSpawnSeconds = 0.05;

double compute_median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

Json summarize_term(const std::vector<MachineResult>& results) {
  std::vector<double> durations_s;
  uint64_t total_count = 0;
  for (const MachineResult& result : results) {
    durations_s.push_back(result.duration_s);
    total_count += result.count;
  }
  const auto [fastest, slowest] = std::ranges::minmax(results, {}, &MachineResult::duration_s);
  return {{"min_s", fastest.duration_s},
          {"median_s", compute_median(durations_s)},
          {"max_s", slowest.duration_s},
          {"slowest_index", slowest.host_index},
          {"total_count", total_count}};
}

Json summarize_repeat(const Repeat& repeat, double spawn_schedule_s) {
  Json summary{{"process_start", summarize_term(repeat.process_start)},
               {"process_exit", summarize_term(repeat.process_exit)},
               {"transfer", summarize_term(repeat.transfer)}};
  const double launch_floor_s = spawn_schedule_s + summary["process_start"]["max_s"].get<double>();
  const double floor_s = launch_floor_s + summary["transfer"]["max_s"].get<double>();
  summary["launch_floor_s"] = launch_floor_s;
  summary["floor_s"] = floor_s;
  return summary;
}

Json build_report(const Options& options, const std::vector<Repeat>& repeats) {
  // bit_width(n) equals ceil(log2(n + 1)).
  const double spawn_schedule_s = kSpawnSeconds * std::bit_width(options.get_node_count());
  Json report{{"host_count", options.hosts.size()},       {"node_count", options.get_node_count()},
              {"ranks_per_node", options.ranks_per_node}, {"value_size", options.value_size},
              {"table_bytes", options.get_table_bytes()}, {"send_method", options.send_method},
              {"receive_method", options.receive_method}, {"spawn_schedule_s", spawn_schedule_s}};
  for (const Repeat& repeat : repeats) {
    report["repeats"].push_back(summarize_repeat(repeat, spawn_schedule_s));
  }
  for (const char* key : {"launch_floor_s", "floor_s"}) {
    std::vector<double> times_s;
    for (const Json& repeat : report["repeats"]) times_s.push_back(repeat[key]);
    report[key] = compute_median(times_s);
  }
  return report;
}

void print_floors(const char* label, const Json& summary) {
  std::printf("%s: floor %.3f s, launch floor %.3f s\n", label, summary["floor_s"].get<double>(),
              summary["launch_floor_s"].get<double>());
}

void print_term(const Options& options, const char* label, const Json& term) {
  std::printf("  %-26s min %.3f s, median %.3f s, max %.3f s (%s)\n", label,
              term["min_s"].get<double>(), term["median_s"].get<double>(),
              term["max_s"].get<double>(), options.hosts.at(term["slowest_index"]).c_str());
}

}  // namespace

void print_report(const Options& options, const std::vector<Repeat>& repeats) {
  const Json report = build_report(options, repeats);
  std::printf("%zu machines, %zu nodes x %zu ranks, table %.1f MB, spawn schedule %.2f s\n",
              options.hosts.size(), options.get_node_count(), options.ranks_per_node,
              options.get_table_bytes() / 1e6, report["spawn_schedule_s"].get<double>());
  for (const Json& repeat : report["repeats"]) {
    print_floors("repeat", repeat);
    print_term(options, "process start", repeat["process_start"]);
    print_term(options, "table transfer", repeat["transfer"]);
    print_term(options, "process exit (not counted)", repeat["process_exit"]);
  }
  print_floors("median", report);
  std::puts(report.dump().c_str());
  if (options.json_path.empty()) return;
  std::ofstream file(options.json_path);
  file << report.dump(2) << '\n' << std::flush;
  if (!file) err(EXIT_FAILURE, "cannot write %s", options.json_path.c_str());
}

}  // namespace floor_probe
