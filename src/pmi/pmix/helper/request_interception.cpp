#include "pmi/pmix/helper/request_interception.hpp"

#include "pmi/pmix/helper/fence_requests.hpp"
#include "pmi/pmix/helper/get_requests.hpp"
#include "pmi/pmix/helper/notifications.hpp"
#include "pmi/pmix/helper/peer_requests.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

constexpr uint8_t kCommitCommand = 2;
constexpr uint8_t kFenceCommand = 3;
constexpr uint8_t kGetCommand = 4;
constexpr uint8_t kFinalizeCommand = 5;
constexpr uint8_t kConnectCommand = 10;
constexpr uint8_t kDisconnectCommand = 11;
constexpr uint8_t kRegisterEventsCommand = 13;
constexpr uint8_t kDeregisterEventsCommand = 14;
constexpr uint8_t kGroupConstructCommand = 24;
constexpr uint8_t kGroupDestructCommand = 28;
constexpr uint8_t kRefreshCommand = 33;  // OpenPMIx 5 sends it before a get with that directive
constexpr uint8_t kResolvePeersCommand = 37;

// Other releases have other requests and responses.
bool supports_groups(const ClientHandshake& client) {
  return client.release >= std::array{4, 2, 0} && client.release < std::array{5, 1, 0};
}

// The call never completes.
void reject_group_operation() {
  get_server().channel.send_frame(make_frame(wire::pmi::EndJobT{
      .reason = "PMIx_Group_construct, which MPI sessions use, needs ranks with a libpmix of "
                "release 4.2 to 5.0"}));
}

}  // namespace

bool intercept_request(ClientConnection& connection, uint32_t tag, std::string_view request) {
  using enum ServiceClient::Operation;
  Server& server = get_server();
  const ClientHandshake& client = connection.get_handshake();
  const pmix_proc_t process = server.make_name(client.rank);
  Unpacker unpacker(request, &process);
  uint8_t command = 0;
  if (!unpacker.unpack_value(command, PMIX_COMMAND)) return false;
  server.latest_programs[client.rank] = connection.program;
  switch (command) {
    case kCommitCommand:
      relay_commit(connection, unpacker);
      return false;
    case kFinalizeCommand:
      server.finalizing_sockets[client.rank] = connection.client_socket_inode;
      server.remove_client(connection);
      return false;
    case kNotifyCommand:
      handle_notify_request(connection, tag, unpacker);
      return true;
    case kRegisterEventsCommand:
      relay_registration(connection, tag, unpacker);
      return false;
    case kDeregisterEventsCommand:
      relay_deregistration(connection, unpacker);
      connection.acknowledge_request();
      return false;
    case kFenceCommand:
      handle_fence_request(connection, tag, unpacker, kFence);
      return true;
    case kConnectCommand:
    case kDisconnectCommand:
      handle_fence_request(connection, tag, unpacker,
                           command == kConnectCommand ? kConnect : kDisconnect);
      return true;
    case kGroupConstructCommand:
    case kGroupDestructCommand:
      if (!supports_groups(client)) {
        reject_group_operation();
      } else {
        handle_fence_request(connection, tag, unpacker,
                             command == kGroupConstructCommand ? kConstruct : kDestruct);
      }
      return true;
    case kGetCommand:
    case kRefreshCommand:
      return intercept_get(connection, tag, command == kRefreshCommand, unpacker);
    case kResolvePeersCommand:
      return intercept_peer_request(connection, tag, unpacker);
    default:
      return false;
  }
}

}  // namespace banyan::pmi
