#include "pmi/pmix/helper/remote_gets.hpp"

#include <thread>

#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

constexpr uint8_t kGetCommand = 4;
constexpr uint8_t kRefreshCommand = 33;  // OpenPMIx 5 sends it before a get with that directive

bool is_flag_set(const pmix_value_t* value) {
  return value != nullptr && (value->type != PMIX_BOOL || value->data.flag);
}

// Returns false if the request is malformed or only the library has its key.
bool unpack_get(Unpacker& unpacker, DataExchange::Get& get) {
  size_t directive_count = 0;
  if (!unpacker.unpack_value(directive_count, PMIX_SIZE)) return false;
  const auto directives = unpacker.unpack_info(directive_count);
  if (!directives) return false;
  get.is_immediate = is_flag_set(find_directive(*directives, PMIX_IMMEDIATE));
  get.needs_latest_data = is_flag_set(find_directive(*directives, PMIX_GET_REFRESH_CACHE));
  if (const pmix_value_t* timeout = find_directive(*directives, PMIX_TIMEOUT)) {
    get.timeout_s = timeout->data.uint32;
  }
  const auto key = unpacker.unpack_string();
  if (!key) return true;
  if (key->starts_with("pmix.grp.")) return false;
  if (key->starts_with("pmix")) get.is_immediate = true;  // a reserved key never comes later
  const char* text = key->c_str();
  get.packed_key = pack_values(static_cast<const void*>(&text), 1, PMIX_STRING);
  return true;
}

std::string pack_response(uint8_t command, Rank owner, pmix_status_t status, ByteSpan entries) {
  std::string response = pack_values(&status, 1, PMIX_STATUS);
  if (status != PMIX_SUCCESS) return response;
  if (command == kRefreshCommand) return response.append(as_string_view(entries));
  const pmix_proc_t process = make_process_name(get_server().job.job_name, owner);
  std::string bytes = pack_values(&process, 1, PMIX_PROC).append(as_string_view(entries));
  const pmix_byte_object_t object{bytes.data(), bytes.size()};
  return response + pack_values(&object, 1, PMIX_BYTE_OBJECT);
}

}  // namespace

bool handle_remote_get(ClientConnection& connection, uint32_t tag, std::string_view request) {
  Server& server = get_server();
  if (connection.get_handshake().encoding != server.encoding) return false;
  Unpacker unpacker(request);
  uint8_t command = 0;
  DataExchange::Get get{.reader = connection.get_handshake().rank};
  if (server.map.get_all_nodes().size() == 1 || !unpacker.unpack_value(command, PMIX_COMMAND) ||
      (command != kGetCommand && command != kRefreshCommand) ||
      unpacker.unpack_string() != server.job.job_name ||
      !unpacker.unpack_value(get.owner, PMIX_PROC_RANK) ||
      get.owner >= server.map.get_rank_count() ||
      server.map.get_node(get.owner) == server.job.node ||
      (command == kGetCommand && !unpack_get(unpacker, get))) {
    return false;
  }
  if (command == kRefreshCommand) get.needs_latest_data = true;
  get.completion = [connection = connection.shared_from_this(), tag, command, owner = get.owner,
                    library_thread = std::this_thread::get_id()](pmix_status_t status,
                                                                 ByteSpan entries) {
    std::string response = pack_response(command, owner, status, entries);
    if (std::this_thread::get_id() == library_thread) {
      connection->send_response(tag, response);
    } else {
      run_after_pending_calls([connection, tag, response = std::move(response)] {
        connection->send_response(tag, response);
      });
    }
  };
  server.exchange.start_get(std::move(get));
  return true;
}

}  // namespace banyan::pmi
