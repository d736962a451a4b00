// The front end that serves MPI libraries. Every rank is offered both PMI-1 and PMIx.
#pragma once

#include <asio/io_context.hpp>
#include <map>

#include "daemon/ranks/rank_front_end.hpp"

namespace banyan {

struct Node;

// Observes node.job_table, so it must exist for as long as that table changes. It must follow the
// RankSessionServer, which refuses the ranks of a job without a store.
class MpiFrontEnd final : public RankFrontEnd, private JobObserver {
 public:
  // `machine_node_count` is the number of nodes on this machine, this one included.
  // `is_loopback_only` is the result of net::Network::is_loopback_only.
  MpiFrontEnd(asio::io_context& io_context, Node& node, uint32_t machine_node_count,
              bool is_loopback_only);
  ~MpiFrontEnd() override;

  void attach_rank(const Job& job, Rank rank, RankInheritance& inheritance) override;
  bool defer_detachment(JobId job_id, Rank rank, const std::function<void()>& on_handled) override;
  void detach_rank(JobId job_id, Rank rank) override;

 private:
  struct JobServers;

  void on_local_rank_ended(const Job& job, Rank rank) override;
  void on_ranks_died(const Job& job, const IndexSet& newly_dead_ranks) override;
  void on_store_released(const Job& job) override { on_job_removed(job); }
  void on_job_removed(const Job& job) override;
  // Handles a PMIx message of another node, whose ranks may have started before ours.
  template <typename Message, typename Handler>
  void add_mesh_handler(Handler handler);
  // Throws std::system_error.
  JobServers& find_or_create_servers(const Job& job);
  JobServers* find_servers(JobId job_id) const;

  asio::io_context& io_context_;
  Node& node_;
  uint32_t machine_node_count_;
  bool is_loopback_only_;
  std::map<JobId, std::unique_ptr<JobServers>> jobs_;
};

}  // namespace banyan
