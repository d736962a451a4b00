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
  const bool lists_members = operation != kDestruct || exchanges_members;
  if (lists_members) processes = unpacker.unpack_processes();
  const auto directives = unpacker.unpack_directives();
  const ServiceClient::Fence request =
      ServiceClient::make_fence(operation, name, directives.value_or(InfoSpan()));

  const pmix_proc_t client = server.make_name(caller.rank);
  std::string packed_members;
  if (operation == kConstruct && exchanges_members && processes) {
    const size_t count = processes->size();
    packed_members = pack_values(&count, 1, PMIX_SIZE, &client) +
                     pack_values(processes->data(), count, PMIX_PROC, &client);
  }
  const auto respond = [connection = connection.shared_from_this(), tag, operation, client,
                        packed_members = std::move(packed_members)](pmix_status_t status,
                                                                    size_t context_id) {
    if (!connection->is_active) return;
    std::string response = pack_status(status, client);
    if (status == PMIX_SUCCESS && operation == kConstruct) {
      response += packed_members + pack_values(&context_id, 1, PMIX_SIZE, &client);
    }
    connection->send_response(tag, response);
  };
  const auto start_fence = [program = connection.program, request,
                            respond](std::optional<NamedMembers> members) {
    ServiceClient::Fence fence = request;
    fence.members = std::move(members);
    get_server().service.start_fence(program, fence, respond);
  };
  if (!directives || (lists_members && !processes)) {
    start_fence(std::nullopt);
  } else if (processes) {
    server.service.resolve_members(caller, *processes, start_fence);
  } else {
    start_fence(server.service.find_named_members(caller, name));
  }
}

}  // namespace banyan::pmi
