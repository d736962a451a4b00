#include "pmi/pmix/helper/fence_requests.hpp"

#include "pmi/pmix/helper/groups.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {

std::optional<IndexSet> convert_to_ranks(const ClientConnection* caller,
                                         std::span<const pmix_proc_t> processes) {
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
    const auto group =
        caller == nullptr ? std::nullopt : find_group_members(*caller, process.nspace);
    if (!group) return std::nullopt;
    const std::vector<Rank> members = group->to_vector();
    if (!is_wildcard && process.rank >= members.size()) return std::nullopt;
    for (const Rank rank : is_wildcard ? members : std::vector{members[process.rank]}) {
      ranges.push_back({rank, rank + 1});
    }
  }
  return IndexSet::from_ranges(std::move(ranges));
}

std::optional<DataExchange::Fence> make_fence(
    const ClientConnection& caller, const std::optional<IndexSet>& participants,
    const std::optional<std::span<const pmix_info_t>>& directives,
    std::string_view operation_name) {
  const Rank rank = caller.get_handshake().rank;
  if (!directives || !participants || !participants->contains(rank)) return std::nullopt;
  const pmix_value_t* timeout = find_directive(*directives, PMIX_TIMEOUT);
  return DataExchange::Fence{
      .rank = rank,
      .participants = *participants,
      .tag = operation_name.empty() ? 0 : store_layout::hash_key(operation_name),
      .timeout_s = timeout == nullptr ? 0 : timeout->data.uint32,
      .is_open_mpi = caller.is_open_mpi};
}

void answer_with_fence(ClientConnection& connection, uint32_t tag,
                       std::optional<DataExchange::Fence> fence, std::string_view result) {
  // The library knows the client's encoding only while it is connected.
  const pmix_proc_t client =
      make_process_name(get_server().job.job_name, connection.get_handshake().rank);
  auto responses = pack_statuses(
      {PMIX_SUCCESS, PMIX_ERR_PROC_TERM_WO_SYNC, PMIX_ERR_TIMEOUT, PMIX_ERR_BAD_PARAM}, &client);
  if (!fence) {
    connection.send_response(tag, responses.at(PMIX_ERR_BAD_PARAM));
    return;
  }
  responses.at(PMIX_SUCCESS) += result;
  fence->completion = [connection = connection.shared_from_this(), tag, is_plain = fence->tag == 0,
                       responses = std::move(responses)](pmix_status_t status) {
    if (status == PMIX_SUCCESS && is_plain) connection->has_completed_fence = true;
    run_after_pending_calls([connection, tag, response = responses.at(status)] {
      connection->send_response(tag, response);
      get_server().ownerless_gets.handle_completed_fence();
    });
  };
  get_server().exchange.start_fence(std::move(*fence));
}

void handle_fence_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker,
                          std::string_view operation_name) {
  const auto processes = unpacker.unpack_processes();
  const auto participants = processes ? convert_to_ranks(&connection, *processes) : std::nullopt;
  answer_with_fence(
      connection, tag,
      make_fence(connection, participants, unpacker.unpack_directives(), operation_name));
}

}  // namespace banyan::pmi
