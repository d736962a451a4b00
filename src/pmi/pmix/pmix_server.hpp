// The daemon's side of one job's PMIx service, which a program reaches in one of two ways.
//
//   banyan's own client   connects to the ClientListener
//   libpmix's client      connects to a port. The first one makes the daemon execute banyan-pmix,
//                         which takes over the port, runs libpmix's server and relays the requests
//
// A client whose connection fails runs as a job of size 1. So the port stays open as long as the
// job, and a missing or crashed banyan-pmix ends the job.
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <map>

#include "net/local/frame_stream.hpp"
#include "os/process/process.hpp"
#include "pmi/job_context.hpp"
#include "pmi/pmix/client_listener.hpp"
#include "pmi/pmix/job_setup.hpp"
#include "pmi/pmix/pmix_listener.hpp"
#include "wire/dispatcher.hpp"

namespace banyan::pmi {

class PmixServer {
 public:
  // Throws std::system_error.
  PmixServer(JobContext& context, MachineProperties machine, PmixListener listener);
  ~PmixServer() { stop_helper(); }

  // A rank also needs PMIX_RANK.
  std::span<const std::string> get_job_variables() const { return setup_.get_job_variables(); }
  // These two are as in JobSetup.
  std::vector<std::string> separate_backing_directories(Rank rank) {
    return setup_.separate_backing_directories(rank);
  }
  void set_cpu_masks(std::span<const std::vector<uint32_t>> masks) { setup_.set_cpu_masks(masks); }
  // As find_hook_entry, or empty if the job uses libpmix's client.
  const std::string& get_hook_entry() const { return hook_entry_; }
  PmixService& get_service() { return service_; }
  // The process of `rank` has terminated. Handles what banyan-pmix has reported so far, including
  // its own exit, which may be the cause.
  void detach_rank(Rank rank);
  // PMIx_Finalize waits only 2 s for the server, so a rank can exit before its request is handled.
  // Returns false if that cannot be the case for `rank`. Otherwise `on_flushed` runs once
  // banyan-pmix has handled the rank's requests or has ended, however long that takes.
  bool flush_requests(Rank rank, const std::function<void()>& on_flushed);
  // Call it when the last local rank has ended.
  void stop_service();

 private:
  void wait_for_connection();
  void accept_connection();
  void wait_for_handshake(os::FileDescriptor socket);
  void serve_first_client(os::FileDescriptor socket);
  void start_helper();
  void stop_helper();
  void spawn_helper();
  void add_message_handlers();
  void handle_helper_start();
  bool flush_commits(Rank rank);
  void read_helper_messages();
  void finish_flush(Rank rank);
  void schedule_helper_resumption();
  void handle_helper_exit();
  void report_start_failure(const std::string& cause);

  JobContext& context_;
  JobSetup setup_;
  std::shared_ptr<asio::posix::stream_descriptor> listener_;  // handlers hold it weakly
  std::string client_library_;  // empty: the helper loads the system's library
  PmixService service_;
  std::string hook_entry_;
  std::optional<ClientListener> clients_;
  std::optional<os::Process> helper_;
  std::shared_ptr<net::FrameStream> helper_stream_;
  os::FileDescriptor helper_stderr_;
  Dispatcher<> dispatcher_;
  IndexSet connected_ranks_;
  std::set<uint64_t> nested_sockets_;  // inodes, of programs for which initialize_rank was false
  std::map<Rank, std::function<void()>> flush_callbacks_;
  Timer resume_timer_;
  bool has_helper_started_ = false;
  os::FileDescriptor first_client_;  // its handshake is left to the helper
  // Accepted before their handshakes. Handlers hold them weakly, and the helper inherits them.
  std::vector<std::shared_ptr<asio::posix::stream_descriptor>> pending_connections_;
};

}  // namespace banyan::pmi
