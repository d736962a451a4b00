#include "pmi/pmix/pmix_service.hpp"

#include <fmt/format.h>

#include "os/process/descendants.hpp"
#include "pmi/job_description.hpp"
#include "pmi/pmix/open_mpi_parameters.hpp"
#include "rank_abi/store_layout.hpp"

namespace banyan::pmi {
namespace {

using wire::pmi::GetExtent;
using wire::pmi::RequestCompletedT;
using Scope = CommittedData::Scope;

// Limits what a response has of ranks that its get does not name.
constexpr size_t kMaxLocalPeerBytes = size_t{512} << 10;

void complete_request(const Peer& peer, uint64_t request_id, RequestCompletedT response,
                      Bytes payload = {}) {
  response.request_id = request_id;
  send_to_peer(peer, make_frame(response, std::move(payload)));
}

void send_ended_ranks(const Peer& peer, const RemoteJob& job) {
  send_to_peer(peer, make_frame(wire::pmi::RanksEndedT{.ranks = job.ended_ranks.to_wire()}));
}

}  // namespace

PmixService::PmixService(JobContext& context, const std::function<bool(Rank)>& flush_commits)
    : context_(context),
      direct_gets_(context, commits_, flush_commits),
      ownerless_gets_(context, commits_, flush_commits),
      events_(context.get_scheduler()) {
  for (const Rank rank : context.get_job().local_ranks.to_vector()) commits_.try_emplace(rank);
  add_request_handlers();
  add_tree_request_handlers();
  handle_deaths(context.get_job().dead_ranks);
}

void PmixService::add_request_handlers() {
  using namespace wire::pmi;
  dispatcher_.add_handler<RankAbortedT>([this](const Peer&, const auto& request) {
    context_.abort_rank(request.rank, request.exit_code, request.message);
  });
  dispatcher_.add_handler<EndJobT>([this](const Peer&, const auto& request) {
    context_.abort_job(EXIT_FAILURE, request.reason);
  });
  dispatcher_.add_handler<CommitT>(
      [this](const Peer& peer, const auto& request, const Frame& frame) {
        add_commit(request, frame.payload);
        complete_request(peer, request.request_id, {.has_succeeded = true});
      });
  dispatcher_.add_handler<EnterFenceT>(
      [this](const Peer& peer, const auto& request, const Frame& frame) {
        enter_fence(peer, request, frame.payload);
      });
  dispatcher_.add_handler<FetchRankT>(
      [this](const Peer& peer, const auto& request) { fetch_rank(peer, request); });
  dispatcher_.add_handler<GetRankDataT>(
      [this](const Peer& peer, const auto& request) { start_get(peer, request); });
  dispatcher_.add_handler<GetContactFileT>([this](const Peer& peer, const auto& request) {
    const auto path = contact_file_.update_file(commits_, context_.get_session_directory());
    complete_request(peer, request.request_id, {.has_succeeded = true},
                     Bytes::move_from(path.value_or("")));
  });
  dispatcher_.add_handler<StartTimerT>([this](const Peer& peer, const auto& request) {
    const auto timer = client_timers_.emplace(client_timers_.end(), context_.get_scheduler());
    timer->start(std::chrono::seconds(request.timeout_s),
                 [this, peer, timer, id = request.request_id] {
                   complete_request(peer, id, {.has_timed_out = true});
                   client_timers_.erase(timer);
                 });
  });
  dispatcher_.add_handler<WriteLogT>([this](const Peer& peer, const auto& request) {
    complete_request(peer, request.request_id, {.has_succeeded = write_log(request)});
  });
  // The response precedes the cached events.
  dispatcher_.add_handler<AddEventHandlerT>([this](const Peer& peer, const auto& request) {
    complete_request(peer, request.request_id, {.has_succeeded = true});
    events_.add_handler(peer, request);
  });
  dispatcher_.add_handler<RemoveEventHandlerT>(
      [this](const Peer& peer, const auto& request) { events_.remove_handler(peer, request); });
  dispatcher_.add_handler<RemoveProgramT>([this](const Peer& peer, const auto& request) {
    events_.remove_program(peer, request.program_id);
  });
  dispatcher_.add_handler<RankEventT>(
      [this](const Peer& peer, const auto& event, const Frame& frame) {
        deliver_event(peer, event, frame.payload);
        if (event.is_node_local) return;
        const Frame copy = copy_frame(frame);
        for (const NodeIndex node : context_.get_job().map.get_all_nodes().to_vector()) {
          if (node != context_.get_node_index()) context_.send_to_node(node, copy);
        }
      });
}

void PmixService::add_tree_request_handlers() {
  using namespace wire::pmi;
  dispatcher_.add_handler<DescribeJobT>([this](const Peer& peer, const auto& request) {
    context_.watch_job(request.job_id, [this, peer, id = request.request_id](const RemoteJob& job) {
      Bytes payload;
      if (job.spec) {
        JobDescriptionT description = describe_job(*job.spec, job.map, context_.get_node_index());
        description.may_share_nodes = true;  // a new root does not know
        payload = encode_frame(make_frame(description));
      }
      complete_request(peer, id, {}, std::move(payload));
    });
  });
  dispatcher_.add_handler<WatchRanksT>([this](const Peer& peer, const auto&) {
    context_.watch_job(context_.get_job().id, [this, peer](const RemoteJob& job) {
      std::erase_if(rank_watchers_, [](const Peer& other) { return other.expired(); });
      rank_watchers_.push_back(peer);
      send_ended_ranks(peer, job);
    });
  });
  dispatcher_.add_handler<GetRemoteDataT>([this](const Peer& peer, const auto& request) {
    remote_gets_.start_get(request, [peer, request](RemoteGets::Result result) {
      if (request.extent == GetExtent::Key) {
        const EntryList list(result.data);
        const EntryView* entry = list.find_entry(request.key);
        result.data = entry == nullptr ? Bytes() : encode_entries({entry, 1});
      }
      complete_request(peer, request.request_id,
                       {.has_succeeded = true,
                        .has_timed_out = result.has_timed_out,
                        .is_group_data = result.is_group_data},
                       std::move(result.data));
    });
  });
  dispatcher_.add_handler<SpawnJobT>([this](const Peer& peer, const auto& request) {
    if (!commits_.contains(request.request->rank)) return;
    spawner_.spawn_job(request, [peer, id = request.request_id](std::string job_name) {
      complete_request(peer, id, {}, Bytes::move_from(std::move(job_name)));
    });
  });
  dispatcher_.add_handler<AccessNamesT>([this](const Peer& peer, const auto& request) {
    if (!commits_.contains(request.rank)) return;
    handshakes_.access_names(request.rank, *request.request,
                             [peer, id = request.request_id](const wire::NameResponseT& names) {
                               complete_request(peer, id, {}, encode_frame(make_frame(names)));
                             });
  });
}

void PmixService::handle_job_state(const RemoteJob& job) {
  handshakes_.handle_job_state(job);
  remote_gets_.handle_job_state(job);
  if (job.id == context_.get_job().id) {
    for (const Peer& peer : rank_watchers_) send_ended_ranks(peer, job);
  }
  connections_.handle_job_state(job);
}

void PmixService::handle_data_response(const wire::pmi::RankDataResponseT& response,
                                       const Bytes& data) {
  if (response.is_from_other_job) {
    remote_gets_.handle_response(response, data);
  } else {
    direct_gets_.handle_response(response, data);
  }
}

void PmixService::handle_flushed_commits(Rank rank) {
  if (rank == kAnyOwner) {
    ownerless_gets_.end_expired_gets();
  } else {
    direct_gets_.answer_requests(rank);
  }
}

void PmixService::add_peer(const Peer& peer) {
  std::erase_if(peers_, [](const Peer& other) { return other.expired(); });
  peers_.push_back(peer);
  for (const auto& [name, members] : invited_groups_) {
    send_to_peer(
        peer, make_frame(wire::pmi::GroupChangeT{.name = name, .added_ranks = members.to_wire()}));
  }
}

bool PmixService::initialize_rank(Rank rank, std::optional<pid_t> program_pid) {
  const pid_t previous_pid = program_pids_[rank];
  if (program_pid && previous_pid != 0 && previous_pid != *program_pid &&
      context_.has_session(rank, Protocol::kPmix) &&
      std::ranges::count(os::list_process_tree(previous_pid), *program_pid) != 0) {
    return false;
  }
  program_pids_[rank] = program_pid.value_or(0);
  if (program_pid) context_.set_program_pid(rank, *program_pid);
  may_first_fence_fail_[rank] = context_.continues_after_deaths() &&
                                !has_fence_in_mpi_init(context_.get_job().spec, program_pid);
  context_.initialize_rank(rank, Protocol::kPmix);
  return true;
}

// Otherwise the job ends, and a rank that got an error first could be reported as the cause.
void PmixService::handle_deaths(const IndexSet& ranks) {
  if (!context_.continues_after_deaths() || ranks.empty()) return;
  const Job& job = context_.get_job();
  const bool has_survivors = !job.dead_ranks.contains(job.map.get_all_ranks());
  if (has_survivors && handshakes_.end_unconnected_child()) return;
  direct_gets_.handle_deaths(ranks);
  events_.deliver_deaths(ranks - job.finished_lost_ranks);
}

void PmixService::deliver_event(const Peer& sender, const wire::pmi::RankEventT& event,
                                const Bytes& info) {
  if (const auto& change = event.group_change) {
    if (!change->added_ranks.empty()) {
      invited_groups_[change->name] = IndexSet::from_wire(change->added_ranks);
    } else if (const auto group = invited_groups_.find(change->name);
               group != invited_groups_.end()) {
      group->second = group->second - IndexSet::from_wire(change->removed_ranks);
    }
    const Frame frame = make_frame(*change);
    for (const Peer& peer : peers_) send_to_peer(peer, frame);
  }
  events_.deliver_event(sender, event, info);
}

void PmixService::add_commit(const wire::pmi::CommitT& request, const Bytes& entries) {
  if (!commits_.contains(request.rank)) return;
  CommittedData& data = commits_.at(request.rank);
  data.add_commit(EntryList(entries), request.starts_open_mpi_program);
  if (request.starts_open_mpi_program) connections_.record_open_mpi_program();
  if (auto reason = check_commit_size(request.rank, data.get_max_encoded_size())) {
    data = {};  // no frame can carry it
    context_.abort_job(EXIT_FAILURE, std::move(*reason));
    return;
  }
  direct_gets_.handle_commit(request.rank);
  ownerless_gets_.handle_commit();
}

// Equal on all members, because a rank's nth call with one tag is part of the nth such fence.
uint64_t PmixService::make_context_id(const wire::pmi::EnterFenceT& request,
                                      const GroupMembers& members) {
  const std::string subject = fmt::format("{} {}", request.tag, format_members(members));
  const uint64_t count = construction_counts_[store_layout::hash_key(subject)][request.rank]++;
  // libpmix takes SIZE_MAX for no id.
  return store_layout::hash_key(fmt::format("{} {}", subject, count)) >> 1;
}

std::vector<GroupValue> PmixService::list_group_values(Rank rank, uint64_t context_id,
                                                       const Bytes& group_info) const {
  const JobId job_id = context_.get_job().id;
  const CommittedData& data = commits_.at(rank);
  std::vector<GroupValue> values;
  if (const uint32_t commit_index = data.get_version().commit_index; commit_index != 0) {
    values.push_back(
        {job_id, rank, std::string(kRankDataKey), commit_index, data.encode_data(Scope::Remote)});
    if (Bytes local_data = data.encode_local_differences(); !local_data.empty()) {
      values.push_back({job_id, rank, std::string(kLocalDataKey), commit_index,
                        std::move(local_data), /*is_node_local=*/true});
    }
  }
  if (!group_info.empty()) {
    values.push_back({job_id, rank, make_group_data_key(context_id), /*version=*/0,
                      Bytes::copy_from(group_info.get_span())});
  }
  return values;
}

// A call that times out keeps its entry, so that the rank's next call is that of the next fence.
void PmixService::enter_fence(const Peer& peer, const wire::pmi::EnterFenceT& request,
                              const Bytes& group_info) {
  const Rank rank = request.rank;
  if (!commits_.contains(rank) || context_.get_job().exited_local_ranks.contains(rank)) return;
  const GroupMembers members = decode_members(request.members);
  const auto participants = members.find(context_.get_job().id);
  if (participants == members.end()) return;
  commits_.at(rank).store_changes(
      [&](std::string_view key, ByteSpan value) { context_.put_value(rank, key, value); });
  const uint64_t context_id = request.constructs_group ? make_context_id(request, members) : 0;
  if (!group_info.empty()) {
    context_.put_value(rank, make_group_data_key(context_id), group_info.get_span());
  }
  const uint64_t id = request.request_id;
  const uint64_t index = fence_count_++;
  if (request.timeout_s != 0) {
    Timer& timer = fence_timers_.try_emplace(index, context_.get_scheduler()).first->second;
    timer.start(std::chrono::seconds(request.timeout_s),
                [peer, id] { complete_request(peer, id, {.has_timed_out = true}); });
  }
  const auto complete_fence = [this, peer, id, index, context_id,
                               is_open_mpi = request.is_open_mpi](bool has_succeeded) {
    fence_timers_.erase(index);
    if (!has_succeeded && is_open_mpi && handshakes_.end_unconnected_child()) return;
    has_completed_fence_ = true;
    complete_request(peer, id, {.has_succeeded = has_succeeded, .context_id = context_id});
    ownerless_gets_.handle_completed_fence();
  };
  const JobContext::FenceOptions options{.is_mpi_library = request.is_open_mpi,
                                         .follows_mpi_init = may_first_fence_fail_[rank],
                                         .tag = request.tag,
                                         .is_awaited = [this, index] {
                                           const auto timer = fence_timers_.find(index);
                                           return timer == fence_timers_.end() ||
                                                  timer->second.is_pending();
                                         }};
  if (members.size() == 1) {
    context_.enter_fence(rank, participants->second, complete_fence, options);
    return;
  }
  context_.enter_group_fence(
      rank, members, list_group_values(rank, context_id, group_info),
      [this, rank, members, change = request.connection_change,
       complete_fence](bool has_succeeded) {
        if (has_succeeded) connections_.add_fence(rank, members, change);
        if (has_succeeded && change == wire::pmi::ConnectionChange::Connect) {
          handshakes_.add_connection(rank, members);
        }
        complete_fence(has_succeeded);
      },
      options);
}

// Open MPI's asynchronous start-up reads contact data without a fence, and the data of the owner's
// earlier programs is obsolete or lacks it. A rank without Open MPI can have other keys.
uint32_t PmixService::get_min_program_index(const wire::pmi::GetRankDataT& request) const {
  if (!request.is_in_mpi_start) return 0;
  const uint32_t program_index = commits_.at(request.reader).get_version().program_index;
  const bool is_contact_data = request.key.empty() || is_open_mpi_key(request.key);
  return program_index > 1 || is_contact_data ? program_index : 0;
}

void PmixService::fetch_rank(const Peer& peer, const wire::pmi::FetchRankT& request) {
  if (request.owner >= context_.get_job().map.get_rank_count()) return;
  const IndexSet owners({request.owner, request.owner + 1});
  context_.fetch_ranks(request.reader, owners, owners, [=, this](const RecordCopies& copies) {
    const bool sends_data = request.accepts_data && !copies.empty();
    complete_request(peer, request.request_id, {.has_succeeded = copies.empty()},
                     sends_data ? encode_fenced_data(request, copies) : Bytes());
  });
}

Bytes PmixService::encode_fenced_data(const wire::pmi::FetchRankT& request,
                                      const RecordCopies& copies) const {
  const StoreReader store(context_.get_segment().get_memory().data(), kAnyOwner);
  const auto find_value = [&](std::string_view key) {
    const StoredValue value = copies.find_value(store, request.owner, key);
    return ByteSpan(value.data, value.size);
  };
  if (request.context_id) {
    return Bytes::copy_from(find_value(make_group_data_key(*request.context_id)));
  }
  const EntryList data = read_rank_data(find_value);
  return encode_entries(data.get_entries(), data.get_version());
}

void PmixService::start_get(const Peer& peer, const wire::pmi::GetRankDataT& request) {
  const uint64_t id = request.request_id;
  if (!commits_.contains(request.reader)) return;
  if (request.owner >= context_.get_job().map.get_rank_count()) {
    ownerless_gets_.start_get(request, [peer, id](RequestCompletedT response, Bytes payload) {
      complete_request(peer, id, std::move(response), std::move(payload));
    });
    return;
  }
  // After a fence, a rank that never commits must not block its reader until the job ends.
  DirectGets::Request get{.owner = request.owner,
                          .key = request.key,
                          .timeout_s = request.timeout_s,
                          .min_program_index = get_min_program_index(request),
                          .waits_for_commit = !has_completed_fence_ || request.is_in_mpi_start,
                          .needs_latest_data = request.needs_latest_data};
  const auto local_data = commits_.find(request.owner);
  const bool is_local = local_data != commits_.end();
  if (is_local) {
    const bool has_commit = local_data->second.get_version().has_commit(get.min_program_index);
    // Open MPI's shared memory transport asks so. If only one of two ranks finds the key, they
    // hang.
    const bool needs_commit = request.is_immediate && !has_commit && is_open_mpi_key(request.key) &&
                              !request.has_completed_fence;
    if (needs_commit) {
      get.key.clear();
    } else if (request.is_immediate ||
               (has_commit && local_data->second.has_local_key(request.key))) {
      send_local_data(peer, request);
      return;
    }
  }
  direct_gets_.start_get(get, [this, peer, request, is_local](const std::optional<Bytes>& data) {
    if (!data) {
      complete_request(peer, request.request_id, {.has_timed_out = true});
    } else if (is_local) {
      send_local_data(peer, request);
    } else {
      complete_request(peer, request.request_id, {.has_succeeded = true}, *data);
    }
  });
}

void PmixService::send_local_data(const Peer& peer, const wire::pmi::GetRankDataT& request) {
  const uint32_t min_program_index = get_min_program_index(request);
  RequestCompletedT response{.has_succeeded = true};
  if (request.extent == GetExtent::NodeData) {
    size_t size_bytes = 0;
    for (const auto& [rank, data] : commits_) {
      if (rank == request.reader || rank == request.owner ||
          !data.get_version().has_commit(min_program_index)) {
        continue;
      }
      size_bytes += data.get_max_encoded_size();
      if (size_bytes > kMaxLocalPeerBytes) break;
      response.peer_ranks.push_back(rank);
      response.peer_data.emplace_back(as_string_view(data.encode_data(Scope::Local).get_span()));
    }
  }
  const CommittedData& data = commits_.at(request.owner);
  Bytes payload;
  if (data.get_version().has_commit(min_program_index)) {
    payload = request.extent == GetExtent::Key ? data.encode_local_entry(request.key)
                                               : data.encode_data(Scope::Local);
  }
  complete_request(peer, request.request_id, std::move(response), std::move(payload));
}

bool PmixService::write_log(const wire::pmi::WriteLogT& request) {
  if (!commits_.contains(request.rank)) return false;
  if (log_aggregation_keys_.contains(request.aggregation_key)) return true;
  const bool is_written =
      context_.write_output(request.rank, /*is_stderr=*/false, request.stdout_text) &&
      context_.write_output(request.rank, /*is_stderr=*/true, request.stderr_text);
  if (is_written && !request.aggregation_key.empty()) {
    log_aggregation_keys_.insert(request.aggregation_key);
  }
  return is_written;
}

}  // namespace banyan::pmi
