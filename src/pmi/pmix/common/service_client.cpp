#include "pmi/pmix/common/service_client.hpp"

#include "core/groups/members.hpp"
#include "pmi/job_name.hpp"
#include "pmi/pmix/common/value_codec.hpp"
#include "pmi/pmix/pmix_limits.hpp"

namespace banyan::pmi {
namespace {

static_assert(kDeathEventCode == PMIX_ERR_PROC_TERM_WO_SYNC);
static_assert(kForeignRank == PMIX_RANK_VALID);
static_assert(kNodeRankKey == std::string_view(PMIX_NODE_RANK) && kNodeRankType == PMIX_UINT16);
static_assert(kAnyOwner == PMIX_RANK_UNDEF);

constexpr size_t kMaxLogSize = size_t{1} << 20;
// Bounds the data that the daemon queues for this client.
constexpr size_t kMaxDataFetchCount = 8;

wire::pmi::ConnectionChange get_connection_change(const Program& caller,
                                                  const ServiceClient::Fence& fence) {
  using Change = wire::pmi::ConnectionChange;
  using enum ServiceClient::Operation;
  switch (fence.operation) {
    case kConnect:
      return Change::Connect;
    case kDisconnect:
      return Change::Disconnect;
    case kConstruct:
      return Change::Construct;
    case kDestruct:
      return Change::Destruct;
    default:
      return caller.is_open_mpi && !fence.has_directives ? Change::DisconnectIfConnected
                                                         : Change::None;
  }
}

}  // namespace

pmix_status_t ServiceClient::get_status(const Response* response, pmix_status_t failure_status) {
  if (response == nullptr) return PMIX_ERR_UNREACH;
  if (response->has_timed_out) return PMIX_ERR_TIMEOUT;
  return response->has_succeeded ? PMIX_SUCCESS : failure_status;
}

bool ServiceClient::handle_frame(const Frame& frame) {
  if (const auto response = unpack_header<Response>(frame)) {
    const auto request = requests_.extract(response->request_id);
    if (request) request.mapped()(&*response, frame.payload);
    return true;
  }
  const auto change = unpack_header<wire::pmi::GroupChangeT>(frame);
  if (change) change_group(*change);
  return change.has_value();
}

void ServiceClient::fail_requests() {
  is_connected_ = false;
  for (const auto& [id, completion] : std::exchange(requests_, {})) completion(nullptr, {});
}

void ServiceClient::end_job(std::string reason) {
  send_frame_(make_frame(wire::pmi::EndJobT{.reason = std::move(reason)}));
}

void ServiceClient::change_group(const wire::pmi::GroupChangeT& change) {
  if (change.added_ranks.empty()) {
    departed_members_[change.name] |= IndexSet::from_wire(change.removed_ranks);
    return;
  }
  invited_groups_[change.name] = IndexSet::from_wire(change.added_ranks);
  departed_members_.erase(change.name);
}

std::optional<IndexSet> ServiceClient::find_group_members(const Program& caller,
                                                          const std::string& name) const {
  for (const auto* groups : {&caller.group_members, &invited_groups_}) {
    const auto group = groups->find(name);
    if (group == groups->end()) continue;
    const auto departed = departed_members_.find(name);
    return departed == departed_members_.end() ? group->second : group->second - departed->second;
  }
  return std::nullopt;
}

std::optional<NamedMembers> ServiceClient::find_named_members(const Program& caller,
                                                              const std::string& name) const {
  const auto group = caller.cross_job_groups.find(name);
  if (group != caller.cross_job_groups.end()) return group->second;
  const auto ranks = find_group_members(caller, name);
  if (!ranks) return std::nullopt;
  return NamedMembers{{get_job_name(), *ranks}};
}

std::optional<IndexSet> ServiceClient::convert_to_ranks(const Program& caller,
                                                        ProcessSpan processes) const {
  const uint32_t rank_count = keys_.get_map().get_rank_count();
  std::vector<IndexRange> ranges;
  for (const pmix_proc_t& process : processes) {
    const bool is_wildcard = process.rank == PMIX_RANK_WILDCARD;
    if (process.nspace == get_job_name()) {
      if (!is_wildcard && process.rank >= rank_count) return std::nullopt;
      ranges.push_back(is_wildcard ? IndexRange{0, rank_count}
                                   : IndexRange{process.rank, process.rank + 1});
      continue;
    }
    const auto group = find_group_members(caller, process.nspace);
    if (!group) return std::nullopt;
    const std::vector<Rank> members = group->to_vector();
    if (!is_wildcard && process.rank >= members.size()) return std::nullopt;
    for (const Rank rank : is_wildcard ? members : std::vector{members[process.rank]}) {
      ranges.push_back({rank, rank + 1});
    }
  }
  return IndexSet::from_ranges(std::move(ranges));
}

IndexSet ServiceClient::find_affected_ranks(const Program& caller, InfoSpan directives) const {
  const ProcessSpan processes = find_affected_processes(directives);
  if (processes.empty()) return IndexSet({0, kForeignRank + 1});
  IndexSet ranks;
  for (const pmix_proc_t& process : processes) {
    ranks |=
        convert_to_ranks(caller, {&process, 1}).value_or(IndexSet::from_indexes({kForeignRank}));
  }
  return ranks;
}

void ServiceClient::commit_entries(Program& caller, std::span<const Entry> entries,
                                   StatusCompletion completion) {
  Bytes payload = encode_entries(entries);
  if (auto reason = check_commit_size(caller.rank, payload.size())) {
    end_job(std::move(*reason));
    return;
  }
  const bool starts_open_mpi_program = std::ranges::any_of(entries, is_open_mpi_key, &Entry::key) &&
                                       !std::exchange(caller.is_open_mpi, true);
  send_request(
      wire::pmi::CommitT{.rank = caller.rank, .starts_open_mpi_program = starts_open_mpi_program},
      std::move(payload),
      [completion = std::move(completion)](const Response* response, const Bytes&) {
        completion(get_status(response, PMIX_ERROR));
      });
}

ServiceClient::Fence ServiceClient::make_fence(Operation operation, std::string group_name,
                                               InfoSpan directives) {
  Fence fence{.operation = operation,
              .group_name = std::move(group_name),
              .timeout_s = static_cast<uint32_t>(find_number(directives, PMIX_TIMEOUT).value_or(0)),
              .has_directives = !directives.empty()};
  const InfoSpan group_info = find_array<pmix_info_t>(directives, PMIX_GROUP_INFO, PMIX_INFO);
  if (operation == Operation::kConstruct && !group_info.empty()) {
    fence.group_info = encode_info(group_info).value_or(Bytes());
  }
  return fence;
}

// Within one job, PMIx_Connect and PMIx_Disconnect only synchronize their participants.
void ServiceClient::start_fence(const ProgramHandle& caller, const Fence& fence,
                                FenceCompletion completion) {
  if (!fence.members || !fence.members->contains(get_job_name()) ||
      !fence.members->at(get_job_name()).contains(caller->rank)) {
    completion(PMIX_ERR_BAD_PARAM, 0);
    return;
  }
  if (auto reason = check_commit_size(caller->rank, fence.group_info.size())) {
    end_job(std::move(*reason));
    return;
  }
  if (fence.operation == Operation::kConstruct || fence.operation == Operation::kDestruct) {
    caller->group_members.erase(fence.group_name);
    caller->cross_job_groups.erase(fence.group_name);
  }
  if (fence.operation == Operation::kConstruct && fence.members->size() > 1) {
    caller->cross_job_groups[fence.group_name] = *fence.members;
  } else if (fence.operation == Operation::kConstruct) {
    caller->group_members[fence.group_name] = fence.members->at(get_job_name());
    departed_members_.erase(fence.group_name);
  }
  const bool is_plain = fence.operation == Operation::kFence;
  const std::string subject = static_cast<char>(fence.operation) + fence.group_name;
  wire::pmi::EnterFenceT request;
  request.connection_change = get_connection_change(*caller, fence);
  GroupMembers members;
  for (const auto& [job_name, ranks] : *fence.members) {
    members[parse_job_id(job_name).value_or(0)] |= ranks;
    if (request.connection_change == wire::pmi::ConnectionChange::Disconnect ||
        request.connection_change == wire::pmi::ConnectionChange::DisconnectIfConnected) {
      remote_keys_.erase(job_name);
    }
  }
  request.members = encode_members(members);
  request.rank = caller->rank;
  request.timeout_s = fence.timeout_s;
  request.is_open_mpi = caller->is_open_mpi;
  request.constructs_group = fence.operation == Operation::kConstruct;
  request.tag = is_plain ? 0 : store_layout::hash_key(subject);
  send_request(std::move(request), fence.group_info,
               [caller, is_plain, completion = std::move(completion)](const Response* response,
                                                                      const Bytes&) {
                 const pmix_status_t status = get_status(response, PMIX_ERR_PROC_TERM_WO_SYNC);
                 if (status == PMIX_SUCCESS && is_plain) caller->has_completed_fence = true;
                 ++caller->ended_fence_count;
                 completion(status, response == nullptr ? 0 : response->context_id);
               });
}

ServiceClient::Get ServiceClient::make_get(Rank owner, std::string_view key, InfoSpan directives) {
  Get get{.owner = owner,
          .key = std::string(key),
          .context_id = find_number(directives, PMIX_GROUP_CONTEXT_ID),
          // A reserved key never comes later.
          .is_immediate = has_flag(directives, PMIX_IMMEDIATE) ||
                          has_flag(directives, PMIX_OPTIONAL) || is_reserved_key(key),
          .needs_latest_data = has_flag(directives, PMIX_GET_REFRESH_CACHE)};
  if (const auto timeout_s = find_number(directives, PMIX_TIMEOUT)) {
    get.timeout_s = *timeout_s == 0 ? UINT32_MAX : *timeout_s;  // 0 is infinite
  }
  return get;
}

void ServiceClient::start_get(const ProgramHandle& caller, const Get& get,
                              const GetCompletion& completion) {
  if (get.key == kNodeRankKey && get.owner != kAnyOwner) {  // JobKeys lacks it
    request_remote_data(get_job_name(), get, completion);
    return;
  }
  // In Open MPI's start, the store may have the contact data of the owner's previous program.
  const bool may_be_obsolete = caller->is_in_mpi_start() &&
                               (!get.is_immediate || get.key.empty() || is_open_mpi_key(get.key) ||
                                get.extent != wire::pmi::GetExtent::Key);
  const bool reads_store =
      get.owner != kAnyOwner && (get.context_id || (!is_local_rank(get.owner) && !may_be_obsolete));
  if (!reads_store) {
    request_data(caller, get, completion);
  } else if (!needs_fetch(get.owner)) {
    read_store(caller, get, completion, std::nullopt);
  } else {
    fetch_rank({.reader = caller->rank, .owner = get.owner, .context_id = get.context_id},
               completion, [this, caller, get, completion](const BypassData& data) {
                 read_store(caller, get, completion, data);
               });
  }
}

void ServiceClient::fetch_rank(wire::pmi::FetchRankT request, const GetCompletion& completion,
                               std::function<void(const BypassData&)> task) {
  if (!needs_fetch(request.owner)) {
    task(std::nullopt);
    return;
  }
  request.accepts_data = data_fetch_count_ < kMaxDataFetchCount;
  if (request.accepts_data) ++data_fetch_count_;
  send_request(
      request, {},
      [this, request, completion, task = std::move(task)](const Response* response,
                                                          const Bytes& payload) {
        if (request.accepts_data) --data_fetch_count_;
        if (response == nullptr) {
          completion({.status = PMIX_ERR_UNREACH});
        } else if (response->has_succeeded) {
          fetch_rank(request, completion, task);
        } else if (request.accepts_data) {
          task(EntryList(Bytes::copy_from(payload.get_span())));
        } else {
          queued_fetches_.emplace_back([=, this] { fetch_rank(request, completion, task); });
        }
        start_queued_fetches();
      });
}

// Once the connection is closed, each fetch fails inline, and its call of this finds no queue.
void ServiceClient::start_queued_fetches() {
  auto fetches = std::exchange(queued_fetches_, {});
  for (; !fetches.empty() && data_fetch_count_ < kMaxDataFetchCount; fetches.pop_front()) {
    fetches.front()();
  }
  queued_fetches_.splice(queued_fetches_.begin(), fetches);
}

ServiceClient::GetResult ServiceClient::read_latest_data(Rank owner,
                                                         const BypassData& bypass_data) {
  GetResult result{.owner = owner};
  result.data = bypass_data ? *bypass_data : read_rank_data([&](std::string_view key) {
    const StoredValue value = store_.find_value(owner, key);
    if (value.required_mapping_size != 0) result.status = PMIX_ERR_NOMEM;
    return ByteSpan(value.data, value.size);
  });
  const auto direct = direct_data_.find(owner);
  if (direct == direct_data_.end()) return result;
  if (direct->second.get_version().commit_index > result.data.get_version().commit_index) {
    result.data = direct->second;
  } else {
    direct_data_.erase(direct);
  }
  return result;
}

void ServiceClient::read_store(const ProgramHandle& caller, const Get& get,
                               const GetCompletion& completion, const BypassData& bypass_data) {
  if (get.context_id) {
    const StoredValue value = store_.find_value(get.owner, make_group_data_key(*get.context_id));
    EntryList data = bypass_data.value_or(EntryList(Bytes(nullptr, {value.data, value.size})));
    if (data.find_entry(get.key) != nullptr) {
      completion({.owner = get.owner, .data = std::move(data), .is_group_data = true});
    } else {
      Get plain_get = get;
      plain_get.context_id.reset();
      start_get(caller, plain_get, completion);
    }
    return;
  }
  GetResult result = read_latest_data(get.owner, bypass_data);
  if (result.status == PMIX_SUCCESS &&
      (get.needs_latest_data ||
       (!get.is_immediate && result.data.find_entry(get.key) == nullptr))) {
    request_data(caller, get, completion);
  } else {
    completion(std::move(result));
  }
}

void ServiceClient::request_data(const ProgramHandle& caller, const Get& get,
                                 const GetCompletion& completion) {
  const bool is_in_mpi_start = caller->is_in_mpi_start();
  const bool is_remote = get.owner != kAnyOwner && !is_local_rank(get.owner);
  if (is_remote && get.is_immediate && !get.needs_latest_data) {
    completion({.owner = get.owner});
    return;
  }
  const auto handle_response = [this, caller, owner = get.owner, is_remote, is_in_mpi_start,
                                completion](const Response* response, const Bytes& payload) {
    GetResult result{.status = get_status(response, PMIX_ERROR), .owner = owner};
    if (result.status != PMIX_SUCCESS) {
      completion(std::move(result));
      return;
    }
    result.data = EntryList(Bytes::copy_from(payload.get_span()));
    if (is_remote && !is_in_mpi_start) {
      EntryList& direct = direct_data_[owner];
      if (result.data.get_version().commit_index > direct.get_version().commit_index) {
        direct = std::move(result.data);
      }
      // A fence may have brought newer data meanwhile.
      fetch_rank({.reader = caller->rank, .owner = owner}, completion,
                 [this, owner, completion](const BypassData& data) {
                   completion(read_latest_data(owner, data));
                 });
      return;
    }
    if (owner == kAnyOwner) result.owner = response->owner;
    for (size_t index = 0; index < response->peer_ranks.size(); ++index) {
      result.local_peers.emplace_back(response->peer_ranks[index],
                                      Bytes::copy_from(as_byte_span(response->peer_data[index])));
    }
    completion(std::move(result));
  };
  send_request(wire::pmi::GetRankDataT{.reader = caller->rank,
                                       .owner = get.owner,
                                       .key = get.key,
                                       .timeout_s = get.timeout_s,
                                       .is_immediate = get.is_immediate,
                                       .needs_latest_data = get.needs_latest_data,
                                       .is_in_mpi_start = is_in_mpi_start,
                                       .has_completed_fence = caller->has_completed_fence,
                                       .extent = get.extent},
               {}, handle_response);
}

void ServiceClient::request_contact_file(std::function<void(const std::string&)> completion) {
  send_request(wire::pmi::GetContactFileT{}, {},
               [completion = std::move(completion)](const Response*, const Bytes& path) {
                 completion(std::string(as_string_view(path.get_span())));
               });
}

bool ServiceClient::make_log(InfoSpan entries, InfoSpan directives, wire::pmi::WriteLogT& log) {
  bool is_supported = true;
  for (const pmix_info_t& entry : entries) {
    // libpmix's server sets a reserved flag on an entry that it has handled, as for syslog.
    if ((entry.flags & PMIX_INFO_DIR_RESERVED) != 0) continue;
    if (const char* text = find_string({&entry, 1}, PMIX_LOG_STDOUT)) {
      log.stdout_text += text;
    } else if (const char* error_text = find_string({&entry, 1}, PMIX_LOG_STDERR)) {
      log.stderr_text += error_text;
    } else {
      is_supported = false;
    }
  }
  const char* topic = find_string(directives, PMIX_LOG_KEY);
  const char* subtopic = find_string(directives, PMIX_LOG_VAL);
  if (has_flag(directives, PMIX_LOG_AGG) && topic != nullptr && subtopic != nullptr) {
    log.aggregation_key = std::string(topic) + '\0' + subtopic;
  }
  if (log.stdout_text.size() + log.stderr_text.size() + log.aggregation_key.size() <= kMaxLogSize) {
    return is_supported;
  }
  log = {.rank = log.rank};
  return false;
}

void ServiceClient::write_log(wire::pmi::WriteLogT log, StatusCompletion completion) {
  send_request(std::move(log), {},
               [completion = std::move(completion)](const Response* response, const Bytes&) {
                 completion(get_status(response, PMIX_ERR_NOT_SUPPORTED));
               });
}

void ServiceClient::add_event_handler(const Program& caller, wire::pmi::AddEventHandlerT request,
                                      StatusCompletion completion) {
  request.program_id = caller.id;
  request.rank = caller.rank;
  send_request(std::move(request), {},
               [completion = std::move(completion)](const Response* response, const Bytes&) {
                 completion(get_status(response, PMIX_ERROR));
               });
}

std::optional<wire::pmi::RankEventT> ServiceClient::make_event(const Program& caller,
                                                               pmix_status_t code,
                                                               pmix_data_range_t range,
                                                               InfoSpan info) const {
  const ProcessSpan named_targets = find_processes(info, PMIX_EVENT_CUSTOM_RANGE);
  if (range != PMIX_RANGE_CUSTOM && !named_targets.empty()) return std::nullopt;
  IndexSet targets;
  for (const pmix_proc_t& target : named_targets) {
    targets |= convert_to_ranks(caller, {&target, 1}).value_or(IndexSet());
  }
  wire::pmi::RankEventT event;
  event.job_id = keys_.get_job().job_id;
  event.program_id = caller.id;
  event.code = code;
  event.source = caller.rank;
  event.affected_ranks = find_affected_ranks(caller, info).to_wire();
  event.targets = targets.to_wire();
  event.has_targets = !named_targets.empty();
  event.is_node_local = range == PMIX_RANGE_LOCAL;
  event.is_cached = !has_flag(info, PMIX_EVENT_DO_NOT_CACHE);
  event.is_for_default_handlers = !has_flag(info, PMIX_EVENT_NON_DEFAULT);
  // PMIx_Group_invite forms a group with an event, and PMIx_Group_leave changes it with one.
  const char* group_name = find_string(info, PMIX_GROUP_ID);
  const bool forms_group = code == PMIX_GROUP_CONSTRUCT_COMPLETE && !targets.empty();
  if (group_name != nullptr && (forms_group || code == PMIX_GROUP_LEFT)) {
    event.group_change = std::make_unique<wire::pmi::GroupChangeT>();
    event.group_change->name = group_name;
    if (forms_group) {
      event.group_change->added_ranks = event.targets;
    } else {
      event.group_change->removed_ranks = IndexSet::from_indexes({caller.rank}).to_wire();
    }
  }
  return event;
}

// A caller without a callback gets no status, so an oversized event ends the job.
void ServiceClient::send_event(wire::pmi::RankEventT event, Bytes info) {
  if (info.size() > kMaxValueSize) {
    end_job("rank " + std::to_string(event.source) + " sent a PMIx event of " +
            std::to_string(info.size()) + " bytes, but the limit is " +
            std::to_string(kMaxValueSize >> 20) + " MiB");
    return;
  }
  if (event.group_change) change_group(*event.group_change);
  // The standard's own events, such as a group's invitation, list their sender among the targets.
  if (event.code <= 0 && event.code > PMIX_EXTERNAL_ERR_BASE) {
    event.targets =
        (IndexSet::from_wire(event.targets) - IndexSet::from_indexes({event.source})).to_wire();
  }
  send_frame_(make_frame(event, std::move(info)));
}

wire::pmi::RankAbortedT make_abort(Rank rank, int exit_code, const char* message) {
  const bool has_message = message != nullptr && std::string_view(message) != "N/A";
  return {.rank = rank, .exit_code = exit_code, .message = has_message ? message : ""};
}

}  // namespace banyan::pmi
