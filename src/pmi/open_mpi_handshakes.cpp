#include "pmi/open_mpi_handshakes.hpp"

#include <fmt/format.h>

#include "core/base/open_mpi_port.hpp"
#include "pmi/job_name.hpp"
#include "pmi/name_types.hpp"

namespace banyan::pmi {
namespace {

// Stands for the job of a port that no running job has opened.
constexpr JobId kEndedJobId = UINT64_MAX;
// A live root may never publish, because it has got an error for another rank's death.
constexpr uint32_t kPeerRootTimeoutS = 1;

// Returns nullopt unless `key` is that of an exchange.
std::optional<OpenMpiPort> find_exchange_port(std::string_view key) {
  const auto port = parse_open_mpi_port(key);
  if (!port) return std::nullopt;
  const std::string_view step = key.substr(port->text.size());
  const bool is_exchange = step == ":connect" || step == ":accept" ||
                           step.find(":send:") != std::string_view::npos ||
                           step.find(":recv:") != std::string_view::npos;
  return is_exchange ? port : std::nullopt;
}

bool is_first_step(std::string_view key) {
  return key.ends_with(":connect") || key.ends_with(":accept");
}

bool is_last_step(std::string_view key) { return key.find(":activate:") != std::string_view::npos; }

GroupMembers make_members(JobId job_id, Rank rank) {
  return {{job_id, IndexSet::from_indexes({rank})}};
}

// A list with only an ended rank. Open MPI 5 broadcasts it, unlike an error, and its PMIx_Connect
// then fails on all ranks.
wire::NameResponseT make_failing_rank_list(const wire::JobSpecT& spec, const std::string& key,
                                           const GroupMembers& ended_peer) {
  const JobId job_id = ended_peer.empty() ? kEndedJobId : ended_peer.begin()->first;
  const Rank rank = ended_peer.empty() ? 0 : ended_peer.begin()->second.find_next(0).value_or(0);
  const std::string job_name = format_job_name(job_id, spec.name_secret);
  wire::NameResponseT response;
  response.names.push_back(std::make_unique<wire::PublishedNameT>(
      wire::PublishedNameT{.key = key,
                           .type = kPmixStringType,
                           .value = fmt::format("{}.{}", job_name, rank) + '\0',
                           .job_name = job_name,
                           .publisher = {job_id, rank, /*node=*/0}}));
  return response;
}

}  // namespace

OpenMpiHandshakes::OpenMpiHandshakes(JobContext& context) : context_(context) {
  const wire::JobSpecT& spec = context.get_job().spec;
  if (is_spawned(spec)) parent_port_ = find_parent_port(spec.programs.front()->environment);
  is_connecting_ = !parent_port_.empty();
}

void OpenMpiHandshakes::add_child(Rank rank, const std::string& port, JobId child_job_id) {
  if (port.empty()) return;
  handshakes_[{rank, port}] = {.peers = make_members(child_job_id, /*rank=*/0), .is_spawn = true};
}

// For each rank, Open MPI 4 lists JOB.RANK:NAMESPACE and Open MPI 5 NAMESPACE.RANK. For
// MPI_COMM_WORLD the one RANK is '*', and the size follows.
void OpenMpiHandshakes::start_handshake(const HandshakeKey& key, std::string_view rank_list) {
  Handshake& handshake = handshakes_[key];
  rank_list = rank_list.substr(0, rank_list.find('\0'));
  // The previous handshake on this port may have failed in step 2.
  if (!handshake.is_spawn) handshake = {};
  handshake.is_open_mpi_4 = !rank_list.starts_with(kJobNamePrefix);
  handshake.has_other_ranks = rank_list.find('*') == std::string_view::npos
                                  ? std::ranges::count(rank_list, '.') > 1
                                  : !rank_list.ends_with(":1");
  if (key.second == parent_port_) {
    const wire::ChildJobT& child = *context_.get_job().spec.child;
    handshake.peers = make_members(child.parent_run_id, child.parent_rank);
  }
}

void OpenMpiHandshakes::access_names(Rank rank, wire::NameRequestT request,
                                     NameClient::Completion completion) {
  for (const auto& name : request.names) {
    const auto port = find_exchange_port(name->key);
    if (!port || name->persistence != wire::NamePersistence::FirstRead) continue;
    name->persistence = wire::NamePersistence::Exchange;
    const HandshakeKey key{rank, port->text};
    if (is_first_step(name->key)) {
      start_handshake(key, name->value);
    } else if (const auto entry = handshakes_.find(key); entry != handshakes_.end()) {
      entry->second.last_publication = *name;
    }
  }
  const bool is_lookup =
      request.operation == wire::NameOperation::Lookup && request.keys.size() == 1;
  const std::string name = is_lookup ? request.keys.front() : "";
  const auto port = find_exchange_port(name);
  const auto entry = port ? handshakes_.find({rank, std::string(port->text)}) : handshakes_.end();
  if (entry == handshakes_.end()) {
    context_.access_names(rank, std::move(request), std::move(completion));
    return;
  }
  if (port->text == parent_port_ && is_last_step(name)) context_.report_parent_connection();
  request.peer_ranks = encode_members(entry->second.peers);
  // Any rank of the job that has opened the port may accept.
  if (request.peer_ranks.empty() && name.ends_with(":accept")) request.port_job_id = port->job_id;
  look_up_exchange(entry->first, std::move(request), /*is_for_peer_root=*/false,
                   std::move(completion));
}

// PeerEnded does not name the rank. So in step 3 of an accept or a connect, a second lookup that
// needs only the peer's root tells whether that one has ended.
void OpenMpiHandshakes::look_up_exchange(const HandshakeKey& key, wire::NameRequestT request,
                                         bool is_for_peer_root, NameClient::Completion completion) {
  auto handle_response = [this, key, request, is_for_peer_root,
                          completion = std::move(completion)](wire::NameResponseT response) {
    const std::string& name = request.keys.front();
    const Handshake& state = handshakes_[key];
    const bool has_peer_ended = response.status == wire::NameStatus::PeerEnded;
    if (has_peer_ended && !is_for_peer_root && !state.is_spawn && state.is_connected &&
        key.second != parent_port_ && context_.continues_after_deaths()) {
      wire::NameRequestT root_request = request;
      root_request.peer_ranks = encode_members(state.peer_root);
      root_request.timeout_s = kPeerRootTimeoutS;
      look_up_exchange(key, std::move(root_request), /*is_for_peer_root=*/true, completion);
      return;
    }
    if (is_for_peer_root && response.status == wire::NameStatus::Timeout) {
      response.status = wire::NameStatus::PeerEnded;
    }
    complete_exchange(key, name, std::move(response),
                      has_peer_ended && (is_for_peer_root || state.is_spawn), completion);
  };
  context_.access_names(key.first, std::move(request), std::move(handle_response));
}

void OpenMpiHandshakes::complete_exchange(const HandshakeKey& key, const std::string& name,
                                          wire::NameResponseT response, bool is_peer_root_lost,
                                          const NameClient::Completion& completion) {
  Handshake& state = handshakes_[key];
  // After an error in step 3, Open MPI repeats the step for ever. Each exchange there is a minimum
  // or a maximum, so the root's own value completes it. No live peer can get another result,
  // because only the peer's root could read ours.
  if (is_peer_root_lost && !is_first_step(name) && context_.continues_after_deaths()) {
    response.status = wire::NameStatus::Ok;
    response.names.push_back(std::make_unique<wire::PublishedNameT>(state.last_publication));
    response.names.front()->key = name;
    response.names.front()->job_name = context_.get_job_name();
  }
  if (!response.names.empty() && !is_last_step(name)) {
    const wire::NameCaller& publisher = response.names.front()->publisher;
    if (is_first_step(name)) {
      state.peers = state.peer_root = make_members(publisher.job_id(), publisher.rank());
    }
    completion(response);
    return;
  }
  const Handshake handshake = std::move(state);
  handshakes_.erase(key);
  if (response.status != wire::NameStatus::PeerEnded) {
    if (key.second == parent_port_) is_connecting_ = false;
    completion(response);
  } else if (end_unconnected_child()) {
    return;
  } else if (!handshake.has_other_ranks || !is_first_step(name)) {
    // After step 2 the death of a connected rank ends the job, or its ranks get an event.
    completion(response);
  } else if (context_.continues_after_deaths() && !handshake.is_open_mpi_4) {
    completion(make_failing_rank_list(context_.get_job().spec, name, handshake.peers));
  } else {
    context_.abort_job(
        EXIT_FAILURE,
        name.ends_with(":connect")
            ? "MPI_Comm_spawn failed, which Open MPI would tell only one of its ranks: rank 0 of "
              "the child job ended before it connected in MPI_Init"
            : fmt::format("MPI ranks wait for the {} the port {}, which already ended",
                          key.second == parent_port_ ? "parent's rank with" : "job that opened",
                          key.second));
  }
}

void OpenMpiHandshakes::add_connection(Rank rank, const GroupMembers& members) {
  if (!context_.get_job().local_ranks.contains(0)) is_connecting_ = false;
  for (auto& [key, handshake] : handshakes_) {
    if (key.first == rank && !handshake.is_connected && !handshake.peers.empty() &&
        contains_members(members, handshake.peers)) {
      handshake.peers = members;
      handshake.is_connected = true;
    }
  }
}

// Rank 0 may wait for the child's other ranks, or have an error from them, outside any lookup.
void OpenMpiHandshakes::handle_job_state(const RemoteJob& job) {
  const auto entry = handshakes_.find({0, parent_port_});
  if (entry == handshakes_.end()) return;
  const auto ranks = entry->second.peers.find(job.id);
  if (ranks != entry->second.peers.end() && !(job.dead_ranks & ranks->second).empty()) {
    end_unconnected_child();
  }
}

bool OpenMpiHandshakes::end_unconnected_child() {
  if (!is_connecting_ || !context_.continues_after_deaths()) return false;
  context_.abort_job(EXIT_FAILURE, kUnconnectedChildReason,
                     /*follows_early_death=*/true);
  return true;
}

}  // namespace banyan::pmi
