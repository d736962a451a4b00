#include "pmi/pmix/helper/peer_requests.hpp"

#include "pmi/pmix/helper/job_registration.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {

bool intercept_peer_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker) {
  const Server& server = get_server();
  const std::string node_name = unpacker.unpack_string().value_or("");
  const std::string job_name = unpacker.unpack_string().value_or("");
  if (node_name == server.host_name || (!job_name.empty() && job_name != server.job.job_name)) {
    return false;
  }
  const std::vector<std::string> names = list_node_names(server.job, server.map);
  const size_t node_id = std::ranges::find(names, node_name) - names.begin();
  if (node_id == names.size()) return false;
  const NodeIndex node = server.map.get_all_nodes().to_vector()[node_id];
  std::vector<pmix_proc_t> peers;
  for (const Rank rank : server.map.get_ranks(node).to_vector()) {
    peers.push_back(make_process_name(server.job.job_name, rank));
  }
  const pmix_proc_t client =
      make_process_name(server.job.job_name, connection.get_handshake().rank);
  const pmix_status_t status = PMIX_SUCCESS;
  const size_t count = peers.size();
  connection.send_response(tag, pack_values(&status, 1, PMIX_STATUS, &client) +
                                    pack_values(&count, 1, PMIX_SIZE, &client) +
                                    pack_values(peers.data(), count, PMIX_PROC, &client));
  return true;
}

}  // namespace banyan::pmi
