#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/address.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <csignal>
#include <map>
#include <memory>

#include "core/job/rank_host.hpp"
#include "daemon/broadcast/file_broadcaster.hpp"
#include "daemon/ranks/node_environment.hpp"
#include "daemon/ranks/rank_front_end.hpp"
#include "daemon/ranks/starvation_guard.hpp"

namespace banyan {

class JobProcesses;
struct RankHostContext;

// Runs ranks as child processes. `io_context` must run on the process's main thread, and must not
// run after the host is destroyed. Destruction kills the ranks and reports nothing.
//
// From the first start_ranks on, the process is a subreaper, handles SIGCHLD, and treats every
// child that no os::Process owns as a descendant of a rank. RankEvents may call back into the host.
class ProcessRankHost : public RankHost {
 public:
  ProcessRankHost(asio::io_context& io_context, RankEvents& events, NodeIndex self);
  ~ProcessRankHost() override;

  // detach_rank follows every attach_rank, also for a rank that could not be executed and, inside
  // remove_job, for one that still runs.
  void add_front_end(RankFrontEnd& front_end);
  // The number of nodes on this machine, this one included.
  void set_machine_node_count(uint32_t node_count);
  void set_node_environment(NodeEnvironment environment);
  // The functions of these names in net::Network, for a node.
  struct AddressSource {
    std::function<void(NodeIndex, std::function<void()> on_finished)> verify_address;
    std::function<asio::ip::address(NodeIndex)> select_address;
  };
  // Required for a job with a framework.
  void set_address_source(AddressSource source) { address_source_ = std::move(source); }
  // Required for a job with broadcast_files.
  void set_file_broadcaster(FileBroadcaster& broadcaster) { file_broadcaster_ = &broadcaster; }

  // `job` must stay valid until remove_job is called.
  // Before the daemon's exit: kills the jobs whose files it writes, and calls on_written once their
  // output is in those files, or after a timeout. It may run inline.
  void finish_output_files(std::function<void()> on_written);

  void prepare_job(const Job& job, Completion completion) override;
  uint16_t get_rendezvous_port(JobId job_id) override;
  void set_rendezvous_port(const Job& job, uint16_t port) override;
  // Requires a successful prepare_job.
  void start_ranks(const Job& job, Completion completion) override;
  void signal_ranks(JobId job_id, int signal_number) override;
  void end_ranks(JobId job_id, int signal_number) override;
  bool has_unkilled_ranks(JobId job_id) override;
  void poll_ranks(JobId job_id, const IndexSet& ranks) override;
  void set_session_pid(JobId job_id, Rank rank, RankInterface interface, int pid) override;
  bool has_terminating_rank(JobId job_id, const IndexSet& ranks) override;
  int find_rank_pid(JobId job_id, Rank rank) override;
  void inspect_ranks(JobId job_id, bool has_stacks,
                     const InspectionCompletion& completion) override;
  void set_output_paused(bool is_paused) override;
  void set_job_output_paused(JobId job_id, bool is_paused) override;
  void remove_job(JobId job_id) override;

 private:
  std::shared_ptr<JobProcesses> find_job(JobId job_id) const;
  void remove_processes(JobId job_id);
  void wait_for_output_files(std::chrono::steady_clock::time_point deadline,
                             std::function<void()> on_written);
  std::optional<std::vector<pid_t>> list_rank_pids() const;
  void become_reaper();
  void schedule_reaping();
  void reap_orphans();

  std::unique_ptr<RankHostContext> context_;
  std::map<JobId, std::shared_ptr<JobProcesses>> jobs_;
  AddressSource address_source_;
  FileBroadcaster* file_broadcaster_ = nullptr;
  std::optional<asio::signal_set> child_signal_;
  struct sigaction child_signal_action_ {};
  asio::steady_timer reap_timer_;
  asio::steady_timer output_timer_;
  StarvationGuard starvation_guard_;
  bool has_started_job_ = false;
  bool is_reaping_ = false;  // reap_timer_ or child_signal_ is awaited
};

}  // namespace banyan
