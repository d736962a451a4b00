#include "pmi/pmix/helper/get_requests.hpp"

#include "pmi/pmix/helper/packed_entries.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

using wire::pmi::EntryScope;
using wire::pmi::GetExtent;

// Only the latest entry of each key. A group's values are qualified by its context id.
std::string pack_data(const EntryList& data, const pmix_proc_t& client,
                      std::optional<uint64_t> context_id = std::nullopt) {
  std::map<std::string_view, const EntryView*> latest_entries;
  for (const EntryView& entry : data.get_entries()) latest_entries[entry.key] = &entry;
  InfoArray array;
  for (const auto& [key, entry] : latest_entries) array.add_entry(*entry);
  if (!context_id) return pack_entries(array.get_info(), client);
  std::string bytes;
  for (const pmix_info_t& info : array.get_info()) {
    std::array parts{info, pmix_info_t{.key = PMIX_GROUP_CONTEXT_ID,
                                       .flags = PMIX_INFO_QUALIFIER,
                                       .value = {PMIX_SIZE, {.size = *context_id}}}};
    pmix_data_array_t part_array{PMIX_INFO, parts.size(), parts.data()};
    const pmix_info_t entry =
        make_info(PMIX_QUALIFIED_VALUE, {PMIX_DATA_ARRAY, {.darray = &part_array}});
    bytes += pack_entries({&entry, 1}, client);
  }
  return bytes;
}

// From 5.0.5 on, a client looks for the result of PMIX_RANK_UNDEF among the job's keys, and only
// after a response. So it asks each time; its refresh would not replace a value under the owner.
bool expects_job_key(const ClientHandshake& client) {
  return client.release >= std::array{5, 0, 5};
}

// The client's other pending gets of that owner share the response, so it has the owner's entries
// even if they lack the key.
std::string pack_response(const ClientConnection& connection, const ServiceClient::Get& get,
                          const ServiceClient::GetResult& result,
                          const pmix_proc_t& requested_name) {
  const Server& server = get_server();
  const pmix_proc_t client = server.make_name(connection.program->rank);
  if (result.status != PMIX_SUCCESS) return pack_status(result.status, client);
  if (result.data.get_entries().empty()) return pack_status(PMIX_ERR_NOT_FOUND, client);
  pmix_proc_t owner = requested_name;
  if (get.owner == kAnyOwner) {
    owner.rank = expects_job_key(connection.get_handshake()) ? PMIX_RANK_WILDCARD : result.owner;
  }
  std::string response =
      pack_status(PMIX_SUCCESS, client) +
      pack_rank_entries(
          owner,
          pack_data(result.data, client, result.is_group_data ? get.context_id : std::nullopt),
          client);
  for (const auto& [rank, data] : result.local_peers) {
    response += pack_rank_entries(server.make_name(rank), pack_data(data, client), client);
  }
  return response;
}

// `job_name` is that of `owner`.
void refresh_entries(ClientConnection& connection, uint32_t tag, const std::string& job_name,
                     Rank owner) {
  Server& server = get_server();
  const pmix_proc_t client = server.make_name(connection.program->rank);
  const ServiceClient::Get get{.owner = owner,
                               .is_immediate = true,
                               .needs_latest_data = true,
                               .extent = GetExtent::OwnerData};
  const auto respond = [connection = connection.shared_from_this(), tag,
                        client](const ServiceClient::GetResult& result) {
    if (!connection->is_active) return;
    connection->send_response(tag,
                              pack_status(result.status, client) + pack_data(result.data, client));
  };
  if (server.service.is_other_job(job_name)) {
    server.service.start_remote_get(job_name, get, {}, respond);
  } else if (owner == client.rank) {
    respond({});  // committed entries of the reader itself would replace its later puts
  } else {
    server.service.start_get(connection.program, get, respond);
  }
}

ServiceClient::GetCompletion make_responder(ClientConnection& connection, uint32_t tag,
                                            const ServiceClient::Get& get,
                                            const pmix_proc_t& requested_name) {
  return
      [connection = connection.shared_from_this(), tag, get, requested_name](const auto& result) {
        if (!connection->is_active) return;
        connection->send_response(tag, pack_response(*connection, get, result, requested_name));
      };
}

// In a large job the client has the keys of the local ranks only.
bool send_job_key(ClientConnection& connection, uint32_t tag, const ServiceClient::Get& get,
                  InfoSpan directives, const pmix_proc_t& requested_name) {
  const JobKeys& keys = get_server().service.get_keys();
  const auto subject = keys.select_subject(connection.program->rank, get.owner,
                                           JobKeys::read_qualifiers(directives));
  const auto entry = subject ? keys.find_entry(*subject, get.key) : std::nullopt;
  if (!entry) return false;
  connection.send_response(
      tag, pack_response(connection, get,
                         {.owner = get.owner, .data = EntryList(encode_entries({&*entry, 1}))},
                         requested_name));
  return true;
}

}  // namespace

// A commit has all of its program's entries, and a key of the global scope in both buffers.
void relay_commit(ClientConnection& connection, Unpacker& unpacker) {
  Server& server = get_server();
  const pmix_proc_t client = server.make_name(connection.program->rank);
  std::vector<Entry> entries;
  std::map<std::string, size_t> indexes;  // in `entries`, by key
  for (pmix_scope_t scope = PMIX_SCOPE_UNDEF; unpacker.unpack_value(scope, PMIX_SCOPE);) {
    for (Entry& entry : unpack_entries(unpacker.unpack_buffer().value_or(""), client)) {
      const auto [index, is_new] = indexes.try_emplace(entry.key, entries.size());
      if (!is_new && entries[index->second].type == entry.type &&
          entries[index->second].bytes == entry.bytes) {
        entries[index->second].flags = static_cast<uint32_t>(EntryScope::Global);
        continue;
      }
      entry.flags =
          static_cast<uint32_t>(scope == PMIX_LOCAL ? EntryScope::Local : EntryScope::Remote);
      entries.push_back(std::move(entry));
    }
  }
  server.service.commit_entries(*connection.program, entries, [](pmix_status_t) {});
}

bool intercept_get(ClientConnection& connection, uint32_t tag, bool is_refresh,
                   Unpacker& unpacker) {
  ServiceClient& service = get_server().service;
  const JobMap& map = service.get_keys().get_map();
  const Rank reader = connection.program->rank;
  pmix_proc_t requested_name = make_process_name(unpacker.unpack_string().value_or(""), 0);
  if (!unpacker.unpack_value(requested_name.rank, PMIX_PROC_RANK)) return false;
  // Before release 4.2.4, a client leaves the translation of a group's ranks to its server.
  const pmix_proc_t name = ServiceClient::translate_name(*connection.program, requested_name);
  const bool is_remote = service.is_other_job(name.nspace);
  const bool names_group = !is_remote && requested_name.nspace != service.get_job_name();
  Rank owner = name.rank;
  if (names_group) {
    const auto ranks = service.convert_to_ranks(*connection.program, {&name, 1});
    if (!ranks || ranks->size() != 1) return false;
    owner = ranks->to_vector().front();
  }
  const bool has_owner = is_remote || owner < map.get_rank_count();
  if (is_refresh) {
    if (has_owner) refresh_entries(connection, tag, name.nspace, owner);
    return has_owner;
  }
  const auto directives = unpacker.unpack_directives();
  if (!directives) return false;
  ServiceClient::Get get =
      ServiceClient::make_get(owner, unpacker.unpack_string().value_or(""), *directives);
  if (is_remote) {
    get.extent = GetExtent::OwnerData;
    service.start_remote_get(name.nspace, get, *directives,
                             make_responder(connection, tag, get, requested_name));
    return true;
  }
  if (has_owner ? owner == reader && !get.context_id && !names_group
                : owner != kAnyOwner || get.key.empty() || is_reserved_key(get.key)) {
    return false;
  }
  if (has_owner && send_job_key(connection, tag, get, *directives, requested_name)) return true;
  // In MPI_Init, each Open MPI rank gets every local rank's data, which would be a quadratic number
  // of round trips. Other clients get only what they ask for: they would miss a later replacement.
  const bool needs_node_data = has_owner && map.get_node(owner) == map.get_node(reader) &&
                               is_open_mpi_key(get.key) && !get.needs_latest_data &&
                               !std::exchange(connection.has_local_entries, true);
  get.extent = needs_node_data ? GetExtent::NodeData : GetExtent::OwnerData;
  service.start_get(connection.program, get, make_responder(connection, tag, get, requested_name));
  return true;
}

}  // namespace banyan::pmi
