// The requests of PMIx programs to their daemon's PmixService, and their reads of the store. It
// serves one program in banyan's own client, and all of libpmix's clients in banyan-pmix.
//
// A fence puts each participant's committed data into the store (rank_data.hpp). A get reads that
// from the mapped segment, after a fetch if the fence has left it on its owner. If it lacks the
// key, the owner is on this node, or the store is full, the daemon answers.
//
// It is not thread-safe. A completion runs inside the call that starts its operation, or inside
// handle_frame.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "pmi/pmix/common/job_keys.hpp"
#include "rank_abi/mapped_store.hpp"
#include "wire/frame.hpp"

namespace banyan::pmi {

// Ranks, by the names of their jobs. In that order they are the members of a group.
using NamedMembers = std::map<std::string, IndexSet>;

// The message of the frame that is a response's payload.
template <typename Message>
std::optional<Message> unpack_payload(const Bytes& payload) {
  const auto frame = decode_frame(Bytes::copy_from(payload.get_span()));
  return frame ? unpack_header<Message>(*frame) : std::nullopt;
}

// One process between its PMIx_Init and PMIx_Finalize.
struct Program {
  // Peers may not have committed yet.
  bool is_in_mpi_start() const { return is_open_mpi && !has_completed_fence; }

  uint64_t id = 0;
  Rank rank = 0;
  bool is_open_mpi = false;  // it has committed a key of Open MPI
  bool has_completed_fence = false;
  uint64_t ended_fence_count = 0;                        // of any operation and outcome
  std::map<std::string, IndexSet> group_members;         // by group name
  std::map<std::string, NamedMembers> cross_job_groups;  // likewise
};
using ProgramHandle = std::shared_ptr<Program>;

class ServiceClient {
 public:
  using StatusCompletion = std::function<void(pmix_status_t)>;
  using FenceCompletion = std::function<void(pmix_status_t, uint64_t context_id)>;
  // Fences match only if their operations and group names are equal.
  enum class Operation : uint8_t { kFence, kConnect, kDisconnect, kConstruct, kDestruct };
  struct Fence {
    Operation operation = Operation::kFence;
    std::string group_name;
    std::optional<NamedMembers> members;  // nullopt fails with PMIX_ERR_BAD_PARAM
    uint32_t timeout_s = 0;               // 0: none was given
    bool has_directives = false;
    Bytes group_info;
  };
  struct Get {
    Rank owner = 0;                      // or kAnyOwner
    std::string key;                     // empty: any key will do
    std::optional<uint64_t> context_id;  // of the group whose value it is
    uint32_t timeout_s = 0;              // 0: none was given
    bool is_immediate = false;           // it does not wait for a commit
    bool needs_latest_data = false;
    wire::pmi::GetExtent extent = wire::pmi::GetExtent::Key;
  };
  struct GetResult {
    pmix_status_t status = PMIX_SUCCESS;  // also if `data` lacks the key
    Rank owner = 0;
    EntryList data;  // valid as long as the store is mapped
    bool is_group_data = false;
    std::vector<std::pair<Rank, EntryList>> local_peers;
  };
  using GetCompletion = std::function<void(GetResult)>;
  using MembersCompletion = std::function<void(std::optional<NamedMembers>)>;
  using DescriptionCompletion = std::function<void(const JobKeys*)>;
  using Response = wire::pmi::RequestCompletedT;
  // The response is null after fail_requests.
  using Completion = std::function<void(const Response*, const Bytes& payload)>;

  // `store` must be open, and outlive the results of gets.
  ServiceClient(wire::pmi::JobDescriptionT job, MappedStore& store,
                std::function<void(const Frame&)> send_frame)
      : keys_(std::move(job)), store_(store), send_frame_(std::move(send_frame)) {}

  JobKeys& get_keys() { return keys_; }
  const JobKeys& get_keys() const { return keys_; }
  const std::string& get_job_name() const { return keys_.get_job().job_name; }
  // Returns false unless `frame` is a response or a GroupChange.
  bool handle_frame(const Frame& frame);
  // The connection is closed, so pending and later requests fail.
  void fail_requests();

  // A process is named by the job or by a group. Returns nullopt if one is not in the job.
  std::optional<IndexSet> convert_to_ranks(const Program& caller, ProcessSpan processes) const;
  std::optional<IndexSet> find_group_members(const Program& caller, const std::string& name) const;
  // Likewise for processes of any jobs. The completion gets nullopt if one cannot exist.
  void resolve_members(const Program& caller, ProcessSpan processes, MembersCompletion completion);
  // Of a group of any jobs.
  std::optional<NamedMembers> find_named_members(const Program& caller,
                                                 const std::string& name) const;
  // The name in its job of a process that a group of several jobs names; otherwise `process`.
  static pmix_proc_t translate_name(const Program& caller, const pmix_proc_t& process);
  bool is_other_job(std::string_view name) const;
  // The completion gets nullptr unless the job exists, or this client has known it.
  void describe_job(const std::string& name, DescriptionCompletion completion);
  // The ranks that the directives of an event or a handler name as affected; without any, all.
  IndexSet find_affected_ranks(const Program& caller, InfoSpan directives) const;

  // These three may call libpmix to pack a value, and use no member.
  static Fence make_fence(Operation operation, std::string group_name, InfoSpan directives);
  static Get make_get(Rank owner, std::string_view key, InfoSpan directives);
  // Returns false if an entry has an unsupported channel, or the text exceeds its limit.
  static bool make_log(InfoSpan entries, InfoSpan directives, wire::pmi::WriteLogT& log);

  // The flags of each entry are its wire::pmi::EntryScope. Past the limit the job ends instead.
  void commit_entries(Program& caller, std::span<const Entry> entries, StatusCompletion completion);
  void start_fence(const ProgramHandle& caller, const Fence& fence, FenceCompletion completion);
  void start_get(const ProgramHandle& caller, const Get& get, const GetCompletion& completion);
  // Of a job key or a rank's value, where is_other_job(job_name).
  void start_remote_get(const std::string& job_name, const Get& get, InfoSpan directives,
                        const GetCompletion& completion);
  bool is_local_rank(Rank rank) const {
    return keys_.get_map().get_node(rank) == keys_.get_job().node;
  }
  // Whether a get of `owner` would fetch its data from another node.
  bool needs_fetch(Rank owner) const { return store_.get_reader().is_stale(owner); }
  // The completion gets the path, which is empty after a failure.
  void request_contact_file(std::function<void(const std::string&)> completion);
  // A refused log completes with PMIX_ERR_NOT_SUPPORTED.
  void write_log(wire::pmi::WriteLogT log, StatusCompletion completion);
  // It sets the program and the rank of `request`.
  void add_event_handler(const Program& caller, wire::pmi::AddEventHandlerT request,
                         StatusCompletion completion);
  // Returns nullopt if `range` contradicts `info`.
  std::optional<wire::pmi::RankEventT> make_event(const Program& caller, pmix_status_t code,
                                                  pmix_data_range_t range, InfoSpan info) const;
  void send_event(wire::pmi::RankEventT event, Bytes info);
  void send_frame(const Frame& frame) { send_frame_(frame); }
  template <typename Request>
  void send_request(Request request, Bytes payload, Completion completion) {
    if (!is_connected_) {
      completion(nullptr, {});
      return;
    }
    request.request_id = ++request_count_;
    requests_[request.request_id] = std::move(completion);
    send_frame_(make_frame(request, std::move(payload)));
  }
  void end_job(std::string reason);

 private:
  // The payload of a FetchRank for whose records the store has no space.
  using BypassData = std::optional<EntryList>;

  static constexpr IndexRange kAllRanks{0, PMIX_RANK_VALID};

  static pmix_status_t get_status(const Response* response, pmix_status_t failure_status);
  void change_group(const wire::pmi::GroupChangeT& change);
  void request_remote_data(const std::string& job_name, const Get& get,
                           const GetCompletion& completion);
  // Runs `task` once the store has what the fences have published of request.owner, or the daemon
  // has sent that instead.
  void fetch_rank(wire::pmi::FetchRankT request, const GetCompletion& completion,
                  std::function<void(const BypassData&)> task);
  void start_queued_fetches();
  void read_store(const ProgramHandle& caller, const Get& get, const GetCompletion& completion,
                  const BypassData& bypass_data);
  void request_data(const ProgramHandle& caller, const Get& get, const GetCompletion& completion);
  // The newer of the fenced data of a remote `owner` and that of the daemon's responses.
  GetResult read_latest_data(Rank owner, const BypassData& bypass_data);

  JobKeys keys_;
  MappedStore& store_;
  std::function<void(const Frame&)> send_frame_;
  bool is_connected_ = true;
  uint64_t request_count_ = 0;
  size_t data_fetch_count_ = 0;                       // pending, with accepts_data
  std::list<std::function<void()>> queued_fetches_;   // that wait for one of those to end
  std::map<uint64_t, Completion> requests_;           // by id
  std::map<Rank, EntryList> direct_data_;             // by owner; only if newer than the store's
  std::map<std::string, IndexSet> invited_groups_;    // members, by name
  std::map<std::string, IndexSet> departed_members_;  // by group name
  std::map<std::string, std::unique_ptr<const JobKeys>> remote_keys_;  // by job name
};

// The info of the event that reports the death of `process`, to which it refers.
inline std::array<pmix_info_t, 2> make_death_info(pmix_proc_t& process) {
  return {make_info(PMIX_EVENT_AFFECTED_PROC, {PMIX_PROC, {.proc = &process}}),
          make_flag_info(PMIX_EVENT_NON_DEFAULT)};
}

wire::pmi::RankAbortedT make_abort(Rank rank, int exit_code, const char* message);

}  // namespace banyan::pmi
