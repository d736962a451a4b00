#include "pmi/pmix/helper/groups.hpp"

namespace banyan::pmi {
namespace {

void finish_operation(GroupOperation& operation, const DataExchange::Gathered& gathered) {
  if (gathered.status != PMIX_SUCCESS) {
    operation.callback(gathered.status, nullptr, 0, operation.argument, nullptr, nullptr);
    return;
  }
  const std::string prefix = operation.group_name + '\0';
  std::string member_data;
  for (const std::string_view contribution : gathered.contributions) {
    // Fences of equal participants are matched by order, which threads can vary between nodes.
    if (!contribution.starts_with(prefix)) {
      operation.callback(PMIX_ERR_NOT_SUPPORTED, nullptr, 0, operation.argument, nullptr, nullptr);
      return;
    }
    member_data += contribution.substr(prefix.size());
  }
  auto* results = new InfoList;
  // The library takes SIZE_MAX for no id.
  results->add_size(PMIX_GROUP_CONTEXT_ID, gathered.fence_hash >> 1);
  results->add_processes(PMIX_GROUP_MEMBERSHIP, operation.members);
  if (!member_data.empty()) results->add_bytes(PMIX_GROUP_ENDPT_DATA, member_data);
  const pmix_data_array_t& array = results->build_array();
  operation.callback(
      PMIX_SUCCESS, static_cast<pmix_info_t*>(array.array), array.size, operation.argument,
      [](void* list) { delete static_cast<InfoList*>(list); }, results);
}

}  // namespace

void start_group_operation(DataExchange& exchange, const IndexSet& callers,
                           const IndexSet& participants, std::span<const pmix_info_t> directives,
                           GroupOperation operation) {
  std::string contribution = operation.group_name + '\0';
  if (const pmix_value_t* value = find_directive(directives, PMIX_GROUP_ENDPT_DATA)) {
    contribution.append(value->data.bo.bytes, value->data.bo.size);
  }
  exchange.start_allgather(callers, participants, contribution,
                           [operation = std::move(operation)](const auto& gathered) mutable {
                             finish_operation(operation, gathered);
                           });
}

}  // namespace banyan::pmi
