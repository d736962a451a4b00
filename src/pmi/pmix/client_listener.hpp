// The connections of banyan's own PMIx client, one per program. The socket has an abstract name, so
// it is reachable behind a wrapper that closes descriptors.
//
//   client   ConnectClient
//   daemon   one byte with the store's descriptor, and JobDescription
//   both     the requests of PmixService, RemoveAtExit, and GetTopology, the first of which
//            starts banyan-hwloc
//   client   FinalizeClient, after which the daemon closes the connection
//
// The daemon closes a connection that is not of its user, job and version. That program then uses
// libpmix's client.
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <list>

#include "pmi/pmix/pmix_service.hpp"
#include "pmi/topology_helper.hpp"

namespace banyan::pmi {

class ClientListener {
 public:
  // Throws std::system_error, and so may `prepare_job`, which runs for the first client.
  ClientListener(JobContext& context, PmixService& service,
                 std::function<wire::pmi::JobDescriptionT()> prepare_job);
  ClientListener(const ClientListener&) = delete;
  ClientListener& operator=(const ClientListener&) = delete;
  ~ClientListener() { close_connections(); }

  // Without the leading NUL.
  const std::string& get_socket_name() const { return socket_name_; }
  // Handles all that the programs of `rank` have written.
  void read_requests(Rank rank);
  // Also stops listening, and removes the paths that the programs have registered. That cannot
  // happen sooner, because Open MPI uses its files after PMIx_Finalize.
  void close_connections();

 private:
  struct Client {
    std::shared_ptr<net::FrameStream> stream;
    int socket = -1;  // the stream owns it
    pid_t pid = 0;
    std::optional<Rank> rank;  // once it is admitted
    bool is_nested = false;    // in the rank's program: PmixService::initialize_rank
  };
  using Descriptor = asio::posix::stream_descriptor;

  void wait_for_connections();
  void accept_connections();
  void handle_frame(Client& client, const Frame& frame);
  void admit_client(Client& client, const wire::pmi::ConnectClientT& request);
  void request_topology(const Peer& peer);
  void send_topology(const std::string& helper_output);
  void close_connection(Client& client);
  void report_failure(const std::string& cause);

  JobContext& context_;
  PmixService& service_;
  std::function<wire::pmi::JobDescriptionT()> prepare_job_;
  std::string socket_name_;
  std::shared_ptr<Descriptor> listener_;  // handlers hold it weakly
  std::list<Client> clients_;
  // Whether each path is removed recursively. A directory follows its entries.
  std::map<std::string, bool, std::greater<>> removals_;
  std::optional<wire::pmi::JobDescriptionT> job_;
  Frame description_;  // of job_
  std::optional<TopologyHelper> topology_helper_;
  std::vector<Peer> topology_readers_;  // they wait for the helper
  std::optional<Frame> topology_;
};

}  // namespace banyan::pmi
