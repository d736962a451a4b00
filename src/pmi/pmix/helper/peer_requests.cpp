#include "pmi/pmix/helper/peer_requests.hpp"

#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {

bool intercept_peer_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker) {
  Server& server = get_server();
  const JobKeys& keys = server.service.get_keys();
  const std::optional<NodeIndex> node = keys.find_node(unpacker.unpack_string().value_or(""));
  const std::string job_name = unpacker.unpack_string().value_or("");
  if (!node || (!job_name.empty() && job_name != server.service.get_job_name())) return false;
  const std::vector<pmix_proc_t> peers = keys.list_processes(*node);
  const pmix_proc_t client = server.make_name(connection.program->rank);
  const size_t count = peers.size();
  connection.send_response(tag, pack_status(PMIX_SUCCESS, client) +
                                    pack_values(&count, 1, PMIX_SIZE, &client) +
                                    pack_values(peers.data(), count, PMIX_PROC, &client));
  return true;
}

}  // namespace banyan::pmi
