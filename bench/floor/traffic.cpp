#include "traffic.hpp"

#include <algorithm>

#include "../read_pattern.hpp"

namespace floor_probe {
namespace {

namespace bench = banyan::bench;

// Marks the ranks that the ranks of `node` read.
std::vector<bool> find_read_ranks(const Options& options, bench::ReadPattern pattern, size_t node) {
  std::vector<bool> is_read(options.get_node_count() * options.ranks_per_node);
  banyan_job_info_t job{};
  job.rank_count = is_read.size();
  job.local_rank_count = options.ranks_per_node;
  for (; job.local_rank < job.local_rank_count; ++job.local_rank) {
    job.rank = node * options.ranks_per_node + job.local_rank;
    const bool is_reader = job.rank % options.reader_interval == 0;
    bench::visit_peers(
        is_reader ? pattern : bench::ReadPattern::kSparse, job, /*seed=*/0,
        [&](banyan_rank_t peer) { is_read[peer] = true; }, options.read_count);
  }
  return is_read;
}

}  // namespace

std::vector<std::string> list_pattern_names() {
  return {bench::kPatternNames.begin(), bench::kPatternNames.end()};
}

Traffic compute_traffic(const Options& options, const std::string& pattern) {
  const auto read_pattern = static_cast<bench::ReadPattern>(
      std::ranges::find(bench::kPatternNames, pattern) - bench::kPatternNames.begin());
  std::vector<bool> has_entered_machine(options.get_node_count() * options.ranks_per_node);
  size_t read_count = 0;
  size_t remote_count = 0;
  for (size_t node = 0; node < options.nodes_per_host; ++node) {
    const std::vector<bool> is_read = find_read_ranks(options, read_pattern, node);
    for (size_t rank = 0; rank < is_read.size(); ++rank) {
      const size_t owner = rank / options.ranks_per_node;
      if (!is_read[rank] || owner == node) continue;
      ++read_count;
      if (owner >= options.nodes_per_host && !has_entered_machine[rank]) ++remote_count;
      has_entered_machine[rank] = true;
    }
  }
  return {.remote_bytes = remote_count * options.value_size / options.nodes_per_host,
          .local_bytes = (read_count - remote_count) * options.value_size / options.nodes_per_host};
}

}  // namespace floor_probe
