// The handshake with which Open MPI's spawn, connect, accept and join link two communicators:
//
//   1. The roots exchange their lists of ranks, under PORT:connect and PORT:accept.
//   2. All ranks call PMIx_Connect.
//   3. The roots exchange further values, under PORT:STEP:send:N and PORT:STEP:recv:N. The last
//      STEP is "activate".
//
// An exchange is a publication and a lookup, which would wait for 600 s. Here it ends once a rank
// that it needs has ended. Open MPI returns that error only to the root, so this class makes step 2
// fail on all ranks, or ends the job.
//
// A child makes its handshake in MPI_Init, which survives no error. So a child that continues after
// deaths is ended, as one that has not started, if a rank of either side ends before the last step.
// If that is in step 3, the parent's call succeeds, and the child's ranks are dead. So does an
// accept or a connect whose peer's root ends in step 3.
#pragma once

#include "pmi/job_context.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

class OpenMpiHandshakes {
 public:
  explicit OpenMpiHandshakes(JobContext& context);

  // `rank` has spawned child_job_id with `port` as kParentPortVariable.
  void add_child(Rank rank, const std::string& port, JobId child_job_id);
  // As in JobContext, for any request. Instead of a completion, the job may end.
  void access_names(Rank rank, wire::NameRequestT request, NameClient::Completion completion);
  // `rank` has passed a PMIx_Connect.
  void add_connection(Rank rank, const GroupMembers& members);
  void handle_job_state(const RemoteJob& job);
  // Call it when the job cannot have a rank that it needs. Returns true if it is a child in its
  // handshake, which is then ended: its ranks must get no error, or they would abort.
  bool end_unconnected_child();

 private:
  // Of the root of one side.
  struct Handshake {
    GroupMembers peers;         // the ranks that the next exchange needs; empty if they are unknown
    GroupMembers peer_root;     // empty before step 1 has completed
    bool is_connected = false;  // it has passed step 2
    bool is_spawn = false;      // the parent's side
    wire::PublishedNameT last_publication;  // of step 3
    bool has_other_ranks = false;
    bool is_open_mpi_4 = false;
  };
  using HandshakeKey = std::pair<Rank, std::string>;  // the root and the port

  void start_handshake(const HandshakeKey& key, std::string_view rank_list);
  void look_up_exchange(const HandshakeKey& key, wire::NameRequestT request, bool is_for_peer_root,
                        NameClient::Completion completion);
  // is_peer_root_lost: the other side's root has ended, or is ended with its job.
  void complete_exchange(const HandshakeKey& key, const std::string& name,
                         wire::NameResponseT response, bool is_peer_root_lost,
                         const NameClient::Completion& completion);

  JobContext& context_;
  std::string parent_port_;
  // As a child. The node of rank 0 follows all steps, and the others the first two. The root
  // handles the loss of that node.
  bool is_connecting_ = false;
  std::map<HandshakeKey, Handshake> handshakes_;
};

}  // namespace banyan::pmi
