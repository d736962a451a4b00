#include "pmi/pmix/helper/fence_requests.hpp"

#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

// Returns nullopt if the request is malformed or its participants lack `caller`.
std::optional<DataExchange::Fence> unpack_fence(Unpacker& unpacker, Rank caller) {
  const auto processes = unpacker.unpack_processes();
  size_t directive_count = 0;
  if (!processes || !unpacker.unpack_value(directive_count, PMIX_SIZE)) return std::nullopt;
  const auto directives = unpacker.unpack_info(directive_count);
  const auto participants = convert_to_ranks(*processes);
  if (!directives || !participants || !participants->contains(caller)) return std::nullopt;
  const pmix_value_t* timeout = find_directive(*directives, PMIX_TIMEOUT);
  return DataExchange::Fence{.rank = caller,
                             .participants = *participants,
                             .timeout_s = timeout == nullptr ? 0 : timeout->data.uint32};
}

}  // namespace

std::optional<IndexSet> convert_to_ranks(std::span<const pmix_proc_t> processes) {
  const Server& server = get_server();
  const uint32_t rank_count = server.map.get_rank_count();
  std::vector<IndexRange> ranges;
  for (const pmix_proc_t& process : processes) {
    const bool is_wildcard = process.rank == PMIX_RANK_WILDCARD;
    if (process.nspace == server.job.job_name) {
      if (!is_wildcard && process.rank >= rank_count) return std::nullopt;
      ranges.push_back(is_wildcard ? IndexRange{0, rank_count}
                                   : IndexRange{process.rank, process.rank + 1});
      continue;
    }
    const auto group = server.group_members.find(process.nspace);
    if (group == server.group_members.end()) return std::nullopt;
    const std::vector<Rank> members = group->second.to_vector();
    if (!is_wildcard && process.rank >= members.size()) return std::nullopt;
    for (const Rank rank : is_wildcard ? members : std::vector{members[process.rank]}) {
      ranges.push_back({rank, rank + 1});
    }
  }
  return IndexSet::from_ranges(std::move(ranges));
}

void handle_fence_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker) {
  const Rank rank = connection.get_handshake().rank;
  // The library knows the client's encoding only while it is connected.
  const pmix_proc_t client = make_process_name(get_server().job.job_name, rank);
  auto responses = pack_statuses(
      {PMIX_SUCCESS, PMIX_ERR_PROC_TERM_WO_SYNC, PMIX_ERR_TIMEOUT, PMIX_ERR_BAD_PARAM}, &client);
  auto fence = unpack_fence(unpacker, rank);
  if (!fence) {
    connection.send_response(tag, responses.at(PMIX_ERR_BAD_PARAM));
    return;
  }
  fence->is_open_mpi = connection.is_open_mpi;
  fence->completion = [connection = connection.shared_from_this(), tag,
                       responses = std::move(responses)](pmix_status_t status) {
    if (status == PMIX_SUCCESS) connection->has_completed_fence = true;
    connection->post_response(tag, responses.at(status));
  };
  get_server().exchange.start_fence(std::move(*fence));
}

}  // namespace banyan::pmi
