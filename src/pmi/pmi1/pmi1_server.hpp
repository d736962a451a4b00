// Serves PMI-1.1 to one job's local ranks, each over an inherited socket. Until a rank initializes,
// the sockets are its only cost.
#pragma once

#include "os/io/file_descriptor.hpp"
#include "pmi/job_context.hpp"
#include "pmi/pmi1/reader_scheduler.hpp"
#include "pmi/topology_helper.hpp"

namespace banyan::pmi {

class Pmi1KeySpace;

class Pmi1Server final : private ReaderScheduler::Host {
 public:
  // is_oversubscribed: the machine has more ranks than CPUs.
  Pmi1Server(JobContext& context, bool is_oversubscribed, uint32_t machine_node_count);
  ~Pmi1Server() override;

  // A rank also needs PMI_RANK and PMI_FD.
  std::span<const std::string> get_job_variables() const { return job_variables_; }
  // `socket` is the peer of the rank's PMI_FD. Throws std::system_error.
  void attach_rank(Rank rank, os::FileDescriptor socket);
  // Handles the requests that the rank has written, and closes its socket.
  void detach_rank(Rank rank);

 private:
  class Connection;

  ReaderScheduler::RequestKind serve_request(Rank rank) override;
  void wait_for_request(Rank rank) override;
  // Does nothing after the first call.
  void start_service();
  // Returns true if topology_path_ is not known yet. `on_exported` then follows.
  bool defer_topology_get(std::function<void()> on_exported);
  void prefetch_topology();
  void export_topology();

  JobContext& context_;
  bool has_cpu_per_rank_;
  Timer prefetch_timer_;
  std::vector<std::string> job_variables_;
  std::optional<std::string> process_mapping_;
  // In place of process_mapping_, for clients that read long lines.
  std::optional<std::string> long_process_mapping_;
  size_t long_value_capacity_ = 0;
  std::string local_rank_list_;
  std::string store_inode_;
  std::optional<std::string> topology_path_;  // empty if each rank must discover the topology
  std::optional<TopologyHelper> topology_helper_;
  std::vector<std::function<void()>> topology_waiters_;
  std::unique_ptr<Pmi1KeySpace> key_space_;
  std::map<Rank, std::shared_ptr<Connection>> connections_;
  ReaderScheduler reader_scheduler_;
};

}  // namespace banyan::pmi
