// The cases of the suite: which ranks run which pattern.
#pragma once

#include "patterns.hpp"
#include "random.hpp"
#include "tcp_reference.hpp"

namespace banyan::bench {

struct SuiteOptions {
  std::string interface = "lo";
  uint16_t first_port = 0;
  uint32_t radix = 8;
  uint32_t max_probe_count = 8;
  uint64_t seed = 1;
};

struct Case {
  std::string name;
  // Called on all ranks.
  std::function<Measurement(uint64_t duration_ns)> run;
};

class Suite {
 public:
  // Throws unless there are several nodes, each with the same number of ranks, at least 3.
  Suite(Job& job, SuiteOptions options);

  bool has_relay() const { return relayed_node_ != 0; }
  std::vector<Case> list_cases();
  // Random traffic between the survivors, while a rank kills the daemon of its node, a relay.
  // Returns only on the survivors.
  Measurement run_relay_crash(uint64_t duration_ns);
  IndexSet get_survivors() const { return job_.get_all_ranks() - get_node_ranks(relay_node_); }

 private:
  IndexSet get_node_ranks(NodeIndex node) const;
  TcpReference& get_tcp_reference();
  void add_route_cases(std::vector<Case>& cases, const std::string& name, NodeIndex node);
  void add_flood_cases(std::vector<Case>& cases);
  void add_barrier_cases(std::vector<Case>& cases);
  void add_cases_beside_bulk(std::vector<Case>& cases, const std::string& name, NodeIndex node);
  Measurement run_relay_flood(uint64_t duration_ns);

  Job& job_;
  const banyan_job_info_t& info_;
  SuiteOptions options_;
  Random random_;
  // The route from node 0 to relayed_node_ crosses only relay_node_.
  NodeIndex relay_node_ = 0;
  NodeIndex relayed_node_ = 0;
  std::optional<TcpReference> tcp_reference_;
};

}  // namespace banyan::bench
