#include "pmi/pmix/helper/fence_requests.hpp"

#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {

void handle_fence_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker,
                          ServiceClient::Operation operation) {
  using enum ServiceClient::Operation;
  Server& server = get_server();
  const Program& caller = *connection.program;
  const bool exchanges_members = connection.get_handshake().release >= std::array{4, 2, 4};
  const bool has_group = operation == kConstruct || operation == kDestruct;
  const std::string name = has_group ? unpacker.unpack_string().value_or("") : "";
  std::optional<std::vector<pmix_proc_t>> processes;
  std::optional<IndexSet> participants;
  if (operation == kDestruct && !exchanges_members) {
    participants = server.service.find_group_members(caller, name);
  } else {
    processes = unpacker.unpack_processes();
    if (processes) participants = server.service.convert_to_ranks(caller, *processes);
  }
  const auto directives = unpacker.unpack_directives();
  ServiceClient::Fence fence =
      ServiceClient::make_fence(operation, name, directives.value_or(InfoSpan()));
  if (directives) fence.participants = participants;

  const pmix_proc_t client = server.make_name(caller.rank);
  std::string packed_members;
  if (operation == kConstruct && exchanges_members && processes) {
    const size_t count = processes->size();
    packed_members = pack_values(&count, 1, PMIX_SIZE, &client) +
                     pack_values(processes->data(), count, PMIX_PROC, &client);
  }
  server.service.start_fence(
      connection.program, fence,
      [connection = connection.shared_from_this(), tag, operation, client,
       packed_members = std::move(packed_members)](pmix_status_t status, size_t context_id) {
        if (!connection->is_active) return;
        std::string response = pack_status(status, client);
        if (status == PMIX_SUCCESS && operation == kConstruct) {
          response += packed_members + pack_values(&context_id, 1, PMIX_SIZE, &client);
        }
        connection->send_response(tag, response);
      });
}

}  // namespace banyan::pmi
