#include "pmi/pmix/helper/get_requests.hpp"

#include <thread>

#include "pmi/pmix/helper/groups.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

// Returns false if the request is malformed.
bool unpack_get(Unpacker& unpacker, DataExchange::Get& get) {
  const auto directives = unpacker.unpack_directives();
  if (!directives) return false;
  get.is_immediate = is_flag_set(find_directive(*directives, PMIX_IMMEDIATE));
  get.needs_latest_data = is_flag_set(find_directive(*directives, PMIX_GET_REFRESH_CACHE));
  if (const pmix_value_t* timeout = find_directive(*directives, PMIX_TIMEOUT)) {
    get.timeout_s = timeout->data.uint32 == 0 ? UINT32_MAX : timeout->data.uint32;  // 0: infinite
  }
  if (const pmix_value_t* context_id = find_directive(*directives, PMIX_GROUP_CONTEXT_ID)) {
    get.context_id = context_id->data.size;
  }
  get.key = unpacker.unpack_string().value_or("");
  if (get.key.empty()) return true;
  if (get.key.starts_with("pmix")) get.is_immediate = true;  // a reserved key never comes later
  const char* text = get.key.c_str();
  get.packed_key = pack_values(static_cast<const void*>(&text), 1, PMIX_STRING);
  return true;
}

std::string pack_status(pmix_status_t status) { return pack_values(&status, 1, PMIX_STATUS); }

pmix_proc_t name_rank(Rank rank) { return make_process_name(get_server().job.job_name, rank); }

void start_store_get(ClientConnection& connection, uint32_t tag, bool is_refresh,
                     DataExchange::Get get) {
  get.completion = [connection = connection.shared_from_this(), tag, is_refresh, owner = get.owner,
                    library_thread = std::this_thread::get_id()](pmix_status_t status,
                                                                 std::string_view entries) {
    std::string response = pack_status(status);
    if (status == PMIX_SUCCESS) {
      response += is_refresh ? std::string(entries) : pack_rank_entries(name_rank(owner), entries);
    }
    if (std::this_thread::get_id() == library_thread) {
      connection->send_response(tag, response);
    } else {
      connection->post_response(tag, std::move(response));
    }
  };
  if (get.context_id) {
    get_server().exchange.read_entries(get, get_group_data_key(*get.context_id));
  } else {
    get_server().exchange.start_get(get);
  }
}

}  // namespace

bool intercept_get(ClientConnection& connection, uint32_t tag, bool is_refresh,
                   Unpacker& unpacker) {
  Server& server = get_server();
  DataExchange::Get get{.reader = connection.get_handshake().rank,
                        .min_program_index = server.local_gets.get_min_program_index(connection),
                        .is_in_mpi_start = connection.is_in_mpi_start(),
                        .needs_latest_data = is_refresh};
  if (unpacker.unpack_string() != server.job.job_name ||
      !unpacker.unpack_value(get.owner, PMIX_PROC_RANK) ||
      (!is_refresh && !unpack_get(unpacker, get))) {
    return false;
  }
  if (get.owner == PMIX_RANK_UNDEF && !get.key.empty() && !get.key.starts_with("pmix")) {
    server.ownerless_gets.start_get(connection, tag, std::move(get));
    return true;
  }
  if (get.owner >= server.map.get_rank_count()) return false;
  if (server.map.get_node(get.owner) == server.job.node && !get.context_id) {
    if (is_refresh) {
      server.local_gets.send_refreshed_entries(connection, tag, get.owner);
      return true;
    }
    return get.owner != get.reader && server.local_gets.start_get(connection, tag, get);
  }
  if (connection.get_handshake().encoding != server.encoding) return false;
  start_store_get(connection, tag, is_refresh, std::move(get));
  return true;
}

}  // namespace banyan::pmi
