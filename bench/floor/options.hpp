#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace floor_probe {

struct Options {
  std::vector<std::string> hosts;
  size_t index = 0;
  uint16_t port = 0;
  size_t nodes_per_host = 1;
  size_t ranks_per_node = 64;
  size_t value_size = 2048;
  size_t repeat_count = 3;
  unsigned timeout_s = 600;
  // These three are as in banyan-bench.
  std::vector<std::string> patterns{"sparse", "table"};
  uint32_t read_count = 150;
  uint32_t reader_interval = 1;
  std::string json_path;
  std::string program;  // empty: floor-empty-rank
  bool is_interactive = false;

  size_t get_node_count() const { return hosts.size() * nodes_per_host; }
  size_t get_bytes_per_node() const { return ranks_per_node * value_size; }
  size_t get_table_bytes() const { return get_node_count() * get_bytes_per_node(); }
};

}  // namespace floor_probe
