#include "pmi/pmix/helper/groups.hpp"

#include <fmt/format.h>

#include "pmi/pmix/helper/fence_requests.hpp"
#include "pmi/pmix/helper/server.hpp"
#include "pmi/pmix/rank_data.hpp"

namespace banyan::pmi {
namespace {

bool exchanges_members(const ClientConnection& connection) {
  return connection.get_handshake().release >= std::array{4, 2, 4};
}

// Equal on all members, because a rank's nth call with one tag is part of the nth such fence.
size_t make_context_id(const DataExchange::Fence& fence) {
  const std::string subject = fmt::format("{} {}", fence.tag, fence.participants.to_string());
  const uint64_t count =
      get_server().construction_counts[store_layout::hash_key(subject)][fence.rank]++;
  // The library takes SIZE_MAX for no id.
  return store_layout::hash_key(fmt::format("{} {}", subject, count)) >> 1;
}

// Each becomes a value that is qualified by the context id.
std::string pack_group_entries(const pmix_data_array_t& group_info, size_t context_id) {
  std::string entries;
  for (const pmix_info_t& info :
       std::span(static_cast<const pmix_info_t*>(group_info.array), group_info.size)) {
    std::array parts{info, pmix_info_t{.key = PMIX_GROUP_CONTEXT_ID,
                                       .flags = PMIX_INFO_QUALIFIER,
                                       .value = {PMIX_SIZE, {.size = context_id}}}};
    pmix_data_array_t array{PMIX_INFO, parts.size(), parts.data()};
    entries += pack_entry(PMIX_QUALIFIED_VALUE, {PMIX_DATA_ARRAY, {.darray = &array}});
  }
  return entries;
}

}  // namespace

std::string get_group_data_key(size_t context_id) {
  return fmt::format("{}{}", kRankDataKey, context_id);
}

void record_invited_group(pmix_status_t event_code, std::span<const pmix_info_t> info) {
  const pmix_value_t* name = find_directive(info, PMIX_GROUP_ID);
  const pmix_value_t* range = find_directive(info, PMIX_EVENT_CUSTOM_RANGE);
  if (event_code != PMIX_GROUP_CONSTRUCT_COMPLETE || name == nullptr || name->type != PMIX_STRING ||
      range == nullptr || range->type != PMIX_DATA_ARRAY) {
    return;
  }
  const auto* members = static_cast<const pmix_proc_t*>(range->data.darray->array);
  if (auto ranks = convert_to_ranks(nullptr, {members, range->data.darray->size})) {
    get_server().invited_groups[name->data.string] = *ranks;
  }
}

std::optional<IndexSet> find_group_members(const ClientConnection& caller,
                                           const std::string& name) {
  for (const auto* groups : {&caller.group_members, &std::as_const(get_server().invited_groups)}) {
    if (const auto group = groups->find(name); group != groups->end()) return group->second;
  }
  return std::nullopt;
}

void handle_group_construction(ClientConnection& connection, uint32_t tag, Unpacker& unpacker) {
  Server& server = get_server();
  const std::string name = unpacker.unpack_string().value_or("");
  auto members = unpacker.unpack_processes();
  const auto directives = unpacker.unpack_directives();
  auto fence =
      make_fence(connection, members ? convert_to_ranks(&connection, *members) : std::nullopt,
                 directives, "construct " + name);
  std::string result;
  if (fence) {
    connection.group_members[name] = fence->participants;
    const size_t context_id = make_context_id(*fence);
    const pmix_value_t* group_info = find_directive(*directives, PMIX_GROUP_INFO);
    if (group_info != nullptr && group_info->type == PMIX_DATA_ARRAY &&
        group_info->data.darray->type == PMIX_INFO) {
      server.exchange.put_value(fence->rank, get_group_data_key(context_id),
                                pack_group_entries(*group_info->data.darray, context_id));
    }
    const pmix_proc_t client = make_process_name(server.job.job_name, fence->rank);
    if (exchanges_members(connection)) {
      const size_t count = members->size();
      result = pack_values(&count, 1, PMIX_SIZE, &client) +
               pack_values(members->data(), count, PMIX_PROC, &client);
    }
    result += pack_values(&context_id, 1, PMIX_SIZE, &client);
  }
  answer_with_fence(connection, tag, std::move(fence), result);
}

void handle_group_destruction(ClientConnection& connection, uint32_t tag, Unpacker& unpacker) {
  const std::string name = unpacker.unpack_string().value_or("");
  std::optional<IndexSet> participants = find_group_members(connection, name);
  connection.group_members.erase(name);
  if (exchanges_members(connection)) {
    const auto members = unpacker.unpack_processes();
    participants = members ? convert_to_ranks(&connection, *members) : std::nullopt;
  }
  answer_with_fence(
      connection, tag,
      make_fence(connection, participants, unpacker.unpack_directives(), "destruct " + name));
}

}  // namespace banyan::pmi
