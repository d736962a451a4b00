// The daemon's side of one job's PMIx service. The daemon only listens on the port that the ranks'
// environment names. The first client makes it execute banyan-pmix, which takes over the port
// and runs the OpenPMIx library; the two speak wire/pmi.fbs.
//
// A client whose connection fails runs as a job of size 1. So the port stays open as long as the
// job, and a missing or crashed banyan-pmix ends the job.
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <deque>
#include <map>
#include <set>

#include "net/local/frame_stream.hpp"
#include "os/process/process.hpp"
#include "pmi/job_context.hpp"
#include "pmi/pmix/direct_gets.hpp"
#include "pmi/pmix/pmix_listener.hpp"
#include "wire/dispatcher.hpp"

namespace banyan::pmi {

struct MachineProperties {
  bool is_oversubscribed = false;  // it has more ranks than CPUs
  bool is_loopback_only = false;   // it has all nodes, and no IPv4 address except loopback
};

class PmixServer {
 public:
  // Throws std::system_error.
  PmixServer(JobContext& context, MachineProperties machine, PmixListener listener);
  ~PmixServer() { stop_helper(); }

  // A rank also needs PMIX_RANK.
  std::span<const std::string> get_job_variables() const { return job_variables_; }
  // Returns variables that replace each of the user's Open MPI backing directories with a
  // subdirectory for this node.
  std::vector<std::string> separate_backing_directories(Rank rank);
  // Indexed by local rank; empty if the ranks are not bound. Call it before a rank runs.
  void set_cpu_masks(std::span<const std::vector<uint32_t>> masks);
  DirectGets& get_direct_gets() { return direct_gets_; }
  // `frame` is another node's RankEvent.
  void deliver_event(const Frame& frame);
  void handle_deaths(const IndexSet& ranks);
  // The process of `rank` has terminated. Handles what banyan-pmix has reported so far, including
  // its own exit, which may be the cause.
  void detach_rank(Rank rank);
  // PMIx_Finalize waits only 2 s for the server, so a rank can exit before its request is handled.
  // Returns false if that cannot be the case for `rank`. Otherwise `on_flushed` runs once
  // banyan-pmix has handled the rank's requests or has ended, however long that takes.
  bool flush_requests(Rank rank, const std::function<void()>& on_flushed);
  void stop_helper();

 private:
  void build_job_variables(uint16_t port, MachineProperties machine);
  void wait_for_connection();
  void accept_connection();
  void wait_for_handshake(os::FileDescriptor socket);
  void serve_first_client(os::FileDescriptor socket);
  void start_helper();
  void create_session_directory();
  void spawn_helper();
  void send_job_description();
  void add_message_handlers();
  void enter_fence(const wire::pmi::EnterFenceT& request);
  void complete_request(uint64_t request_id, bool has_succeeded, Bytes payload = {});
  void broadcast_event(const Frame& frame);
  void handle_helper_start();
  // Returns false unless banyan-pmix is running.
  bool send_to_helper(Frame frame);
  void read_helper_messages();
  void finish_flush(Rank rank);
  void schedule_helper_resumption();
  void handle_helper_exit();
  void report_start_failure(const std::string& cause);

  JobContext& context_;
  std::shared_ptr<asio::posix::stream_descriptor> listener_;  // handlers hold it weakly
  std::set<std::string> backing_directories_;
  std::vector<std::string> job_variables_;
  std::string client_library_;  // empty: the helper loads the system's library
  std::vector<std::string> cpu_lists_;
  DirectGets direct_gets_;
  std::deque<Frame> early_events_;  // until the helper has started
  std::optional<os::Process> helper_;
  std::optional<net::FrameStream> helper_stream_;
  os::FileDescriptor helper_stderr_;
  Dispatcher<> dispatcher_;
  IndexSet connected_ranks_;
  std::map<Rank, std::function<void()>> flush_callbacks_;
  std::map<uint64_t, Timer> fence_timers_;  // by request id
  Timer resume_timer_;
  bool has_helper_started_ = false;
  std::map<Rank, bool> may_first_fence_fail_;  // Open MPI's first fence follows MPI_Init
  os::FileDescriptor first_client_;            // its handshake is left to the helper
  // Accepted before their handshakes. Handlers hold them weakly, and the helper inherits them.
  std::vector<std::shared_ptr<asio::posix::stream_descriptor>> pending_connections_;
};

}  // namespace banyan::pmi
