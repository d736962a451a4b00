#include "pmi/pmix/helper/get_requests.hpp"

#include <algorithm>
#include <array>
#include <thread>

#include "pmi/pmix/helper/server.hpp"
#include "pmi/pmix/rank_data.hpp"

namespace banyan::pmi {
namespace {

// Open MPI's transports put each of their keys once.
constexpr std::array kOpenMpiKeyPrefixes = {"btl.", "mtl.", "pml."};

bool is_flag_set(const pmix_value_t* value) {
  return value != nullptr && (value->type != PMIX_BOOL || value->data.flag);
}

// Returns false if the request is malformed or only the library has its key.
bool unpack_get(Unpacker& unpacker, DataExchange::Get& get, std::string& key) {
  size_t directive_count = 0;
  if (!unpacker.unpack_value(directive_count, PMIX_SIZE)) return false;
  const auto directives = unpacker.unpack_info(directive_count);
  if (!directives) return false;
  get.is_immediate = is_flag_set(find_directive(*directives, PMIX_IMMEDIATE));
  get.needs_latest_data = is_flag_set(find_directive(*directives, PMIX_GET_REFRESH_CACHE));
  if (const pmix_value_t* timeout = find_directive(*directives, PMIX_TIMEOUT)) {
    get.timeout_s = timeout->data.uint32;
  }
  key = unpacker.unpack_string().value_or("");
  if (key.empty()) return true;
  if (key.starts_with("pmix.grp.")) return false;
  if (key.starts_with("pmix")) get.is_immediate = true;  // a reserved key never comes later
  const char* text = key.c_str();
  get.packed_key = pack_values(static_cast<const void*>(&text), 1, PMIX_STRING);
  return true;
}

std::string pack_status(pmix_status_t status) { return pack_values(&status, 1, PMIX_STATUS); }

std::string pack_rank_entries(Rank owner, std::string_view entries) {
  const pmix_proc_t process = make_process_name(get_server().job.job_name, owner);
  std::string bytes = pack_values(&process, 1, PMIX_PROC).append(entries);
  const pmix_byte_object_t object{bytes.data(), bytes.size()};
  return pack_values(&object, 1, PMIX_BYTE_OBJECT);
}

bool is_open_mpi_key(std::string_view key) {
  return std::ranges::any_of(kOpenMpiKeyPrefixes,
                             [&](const char* prefix) { return key.starts_with(prefix); });
}

bool send_local_entries(ClientConnection& connection, uint32_t tag, const DataExchange::Get& get) {
  const auto& local_entries = get_server().local_entries;
  const auto owner_entries = local_entries.find(get.owner);
  if (get.needs_latest_data || get.owner == get.reader || owner_entries == local_entries.end() ||
      !has_packed_key(as_byte_span(owner_entries->second), get.packed_key) ||
      std::exchange(connection.has_local_entries, true)) {
    return false;
  }
  std::string response = pack_status(PMIX_SUCCESS);
  for (const auto& [rank, entries] : local_entries) {
    if (rank != get.reader) response += entries;
  }
  connection.send_response(tag, response);
  return true;
}

// OpenPMIx 4.2 sends no data for a local rank if the get has PMIX_GET_REFRESH_CACHE, because it
// assumes a shared store. It sends the latest data if that directive has an unknown name.
void rename_refresh_directive(std::span<char> request) {
  const auto name = std::ranges::search(request, std::string_view(PMIX_GET_REFRESH_CACHE));
  if (!name.empty()) name.front() = '_';
}

void start_remote_get(ClientConnection& connection, uint32_t tag, bool is_refresh,
                      DataExchange::Get get) {
  get.completion = [connection = connection.shared_from_this(), tag, is_refresh, owner = get.owner,
                    library_thread = std::this_thread::get_id()](pmix_status_t status,
                                                                 ByteSpan data) {
    std::string response = pack_status(status);
    if (status == PMIX_SUCCESS) {
      const std::string_view entries = as_string_view(data);
      response += is_refresh ? std::string(entries) : pack_rank_entries(owner, entries);
    }
    if (std::this_thread::get_id() == library_thread) {
      connection->send_response(tag, response);
    } else {
      connection->post_response(tag, std::move(response));
    }
  };
  get_server().exchange.start_get(std::move(get));
}

// Returns false if the library has the data of all ranks.
bool start_get_of_any_owner(ClientConnection& connection, uint32_t tag,
                            const DataExchange::Get& get) {
  Server& server = get_server();
  if (server.map.get_all_nodes().size() == 1) return false;
  for (const auto& [owner, entries] : server.local_entries) {
    if (!has_packed_key(as_byte_span(entries), get.packed_key)) continue;
    connection.send_response(tag, pack_status(PMIX_SUCCESS) + entries);
    return true;
  }
  server.exchange.find_owner(
      get.reader, get.packed_key, 0,
      [connection = connection.shared_from_this(), tag](Rank owner, ByteSpan data) {
        std::string response = pack_status(data.empty() ? PMIX_ERR_NOT_FOUND : PMIX_SUCCESS);
        if (!data.empty()) response += pack_rank_entries(owner, as_string_view(data));
        connection->post_response(tag, std::move(response));
      });
  return true;
}

bool needs_first_commit(const DataExchange::Get& get) {
  const Server& server = get_server();
  return !get.is_immediate && !get.needs_latest_data && get.owner != get.reader &&
         !server.committed_ranks.contains(get.owner) && !server.exchange.has_completed_fence();
}

// The daemon responds at the owner's first commit or exit. Its data lacks the local scope, so it is
// used only if the commit was not inspected.
void wait_for_local_commit(ClientConnection& connection, uint32_t tag, DataExchange::Get get) {
  get.packed_key.clear();
  get.completion = [connection = connection.shared_from_this(), tag, owner = get.owner](
                       pmix_status_t status, ByteSpan data) {
    run_after_pending_calls(
        [connection, tag, owner, status, data = std::string(as_string_view(data))] {
          const auto& local_entries = get_server().local_entries;
          if (const auto entries = local_entries.find(owner); entries != local_entries.end()) {
            connection->send_response(tag, pack_status(PMIX_SUCCESS) + entries->second);
          } else if (status == PMIX_SUCCESS) {
            connection->send_response(tag, pack_status(status) + pack_rank_entries(owner, data));
          } else {
            connection->send_response(tag, pack_status(status));
          }
        });
  };
  get_server().exchange.start_get(std::move(get));
}

}  // namespace

// Each commit has all entries of its scopes. The local scope includes the global keys.
void record_commit(ClientConnection& connection, std::string_view request, Unpacker& unpacker) {
  Server& server = get_server();
  const ClientHandshake& client = connection.get_handshake();
  server.committed_ranks.insert(client.rank);
  for (const char* prefix : kOpenMpiKeyPrefixes) {
    if (request.find(prefix) != std::string_view::npos) connection.is_open_mpi = true;
  }
  if (client.encoding != server.encoding) {
    server.local_entries.erase(client.rank);
    return;
  }
  pmix_scope_t scope = PMIX_SCOPE_UNDEF;
  if (!unpacker.unpack_value(scope, PMIX_SCOPE) || scope != PMIX_LOCAL) return;
  if (const auto entries = unpacker.unpack_buffer()) {
    server.local_entries[client.rank] = pack_rank_entries(client.rank, *entries);
  }
}

bool intercept_get(ClientConnection& connection, uint32_t tag, bool is_refresh,
                   std::span<char> request, Unpacker& unpacker) {
  const Server& server = get_server();
  DataExchange::Get get{.reader = connection.get_handshake().rank, .needs_latest_data = is_refresh};
  std::string key;
  if (unpacker.unpack_string() != server.job.job_name ||
      !unpacker.unpack_value(get.owner, PMIX_PROC_RANK) ||
      (!is_refresh && !unpack_get(unpacker, get, key))) {
    return false;
  }
  if (get.owner == PMIX_RANK_UNDEF && !key.empty() && !key.starts_with("pmix")) {
    return start_get_of_any_owner(connection, tag, get);
  }
  if (get.owner >= server.map.get_rank_count()) return false;
  if (server.map.get_node(get.owner) == server.job.node) {
    // The library takes a deregistered rank for one of another node.
    if (!is_refresh && server.dead_ranks.contains(get.owner) &&
        server.local_entries.contains(get.owner)) {
      connection.send_response(tag, pack_status(PMIX_SUCCESS) + server.local_entries.at(get.owner));
      return true;
    }
    if (get.needs_latest_data) rename_refresh_directive(request);
    if (!is_open_mpi_key(key)) return false;
    if (!needs_first_commit(get)) return send_local_entries(connection, tag, get);
    wait_for_local_commit(connection, tag, std::move(get));
    return true;
  }
  start_remote_get(connection, tag, is_refresh, std::move(get));
  return true;
}

}  // namespace banyan::pmi
