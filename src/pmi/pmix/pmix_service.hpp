// The PMIx data, fences, groups and events of one job on one node. Both banyan's own client and
// banyan-pmix, on behalf of libpmix's clients, send the requests of pmi.fbs to it, so the
// ranks of a job may use either.
#pragma once

#include <set>

#include "pmi/pmix/connections.hpp"
#include "pmi/pmix/contact_file.hpp"
#include "pmi/pmix/ownerless_gets.hpp"
#include "pmi/pmix/remote_gets.hpp"
#include "pmi/pmix_spawn.hpp"
#include "wire/dispatcher.hpp"

namespace banyan::pmi {

class PmixService {
 public:
  // `flush_commits` takes a local rank, or kAnyOwner for all. It returns false if no commit of that
  // can be on its way. Otherwise a call of handle_flushed_commits follows.
  PmixService(JobContext& context, const std::function<bool(Rank)>& flush_commits);

  // Call it once `peer` can receive frames.
  void add_peer(const Peer& peer);
  // Returns false for a descendant of the rank's running PMIx program. That stays the rank's
  // program, so the caller must not report the descendant's finalization or disconnection.
  bool initialize_rank(Rank rank, std::optional<pid_t> program_pid);
  // Returns false if `frame` is no request.
  bool handle_request(const Peer& peer, const Frame& frame) {
    return dispatcher_.dispatch_frame(peer, frame);
  }
  // `sender` is empty for an event of another node.
  void deliver_event(const Peer& sender, const wire::pmi::RankEventT& event, const Bytes& info);
  void handle_flushed_commits(Rank rank);
  void handle_deaths(const IndexSet& ranks);
  void handle_job_state(const RemoteJob& job);
  void handle_data_response(const wire::pmi::RankDataResponseT& response, const Bytes& data);
  DirectGets& get_direct_gets() { return direct_gets_; }
  EventRouter& get_event_router() { return events_; }

 private:
  void add_request_handlers();
  // Those that concern other jobs.
  void add_tree_request_handlers();
  void add_commit(const wire::pmi::CommitT& request, const Bytes& entries);
  void enter_fence(const Peer& peer, const wire::pmi::EnterFenceT& request,
                   const Bytes& group_info);
  uint64_t make_context_id(const wire::pmi::EnterFenceT& request, const GroupMembers& members);
  std::vector<GroupValue> list_group_values(Rank rank, uint64_t context_id,
                                            const Bytes& group_info) const;
  void fetch_rank(const Peer& peer, const wire::pmi::FetchRankT& request);
  Bytes encode_fenced_data(const wire::pmi::FetchRankT& request, const RecordCopies& copies) const;
  void start_get(const Peer& peer, const wire::pmi::GetRankDataT& request);
  uint32_t get_min_program_index(const wire::pmi::GetRankDataT& request) const;
  void send_local_data(const Peer& peer, const wire::pmi::GetRankDataT& request);
  bool write_log(const wire::pmi::WriteLogT& request);

  JobContext& context_;
  Dispatcher<const Peer&> dispatcher_;
  std::vector<Peer> peers_;
  std::vector<Peer> rank_watchers_;  // as in WatchRanks
  std::list<Timer> client_timers_;   // as in StartTimer
  CommitTable commits_;
  ContactFile contact_file_;
  DirectGets direct_gets_;
  OwnerlessGets ownerless_gets_;
  EventRouter events_;
  RemoteGets remote_gets_{context_};
  Connections connections_{context_, events_};
  OpenMpiHandshakes handshakes_{context_};
  PmixSpawner spawner_{context_, handshakes_};
  std::map<uint64_t, Timer> fence_timers_;  // by the fence's index
  uint64_t fence_count_ = 0;
  bool has_completed_fence_ = false;
  std::map<Rank, pid_t> program_pids_;         // of the latest program; 0: unknown
  std::map<Rank, bool> may_first_fence_fail_;  // Open MPI's first fence follows MPI_Init
  std::map<uint64_t, std::map<Rank, uint64_t>> construction_counts_;  // by a hash of the group
  std::map<std::string, IndexSet> invited_groups_;                    // members, by name
  std::set<std::string> log_aggregation_keys_;
};

}  // namespace banyan::pmi
