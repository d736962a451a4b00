#include "pmi/pmix/helper/host_module.hpp"

#include "pmi/pmix/helper/groups.hpp"
#include "pmi/pmix/helper/notifications.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

// Returns nullopt if a process is not in the job.
std::optional<IndexSet> convert_to_ranks(std::span<const pmix_proc_t> processes) {
  const uint32_t rank_count = get_server().map.get_rank_count();
  std::vector<IndexRange> ranges;
  for (const pmix_proc_t& process : processes) {
    const bool is_wildcard = process.rank == PMIX_RANK_WILDCARD;
    if (process.nspace != get_server().job.job_name) return std::nullopt;
    if (!is_wildcard && process.rank >= rank_count) return std::nullopt;
    ranges.push_back(is_wildcard ? IndexRange{0, rank_count}
                                 : IndexRange{process.rank, process.rank + 1});
  }
  return IndexSet::from_ranges(std::move(ranges));
}

pmix_status_t handle_connection(const pmix_proc_t* process, void* /*server_object*/,
                                pmix_op_cbfunc_t /*callback*/, void* /*argument*/) {
  get_server().channel.send_frame(make_frame(wire::pmi::RankInitializedT{.rank = process->rank}));
  return PMIX_OPERATION_SUCCEEDED;
}

// Other nodes may still ask for the rank's data when this process has ended.
pmix_status_t handle_finalization(const pmix_proc_t* process, void* /*server_object*/,
                                  pmix_op_cbfunc_t callback, void* argument) {
  get_server().exchange.store_rank_data(process->rank);
  run_after_pending_calls([rank = process->rank, callback, argument] {
    get_server().channel.send_frame(make_frame(wire::pmi::RankFinalizedT{.rank = rank}));
    callback(PMIX_SUCCESS, argument);
  });
  return PMIX_SUCCESS;
}

// Never completes: the rank is terminated with its job, so that no peer fails before the abort is
// known.
pmix_status_t handle_abort(const pmix_proc_t* process, void* /*server_object*/, int exit_code,
                           const char* message, pmix_proc_t* /*targets*/, size_t /*target_count*/,
                           pmix_op_cbfunc_t /*callback*/, void* /*argument*/) {
  const bool has_message = message != nullptr && std::string_view(message) != "N/A";
  get_server().channel.send_frame(make_frame(wire::pmi::RankAbortedT{
      .rank = process->rank, .exit_code = exit_code, .message = has_message ? message : ""}));
  return PMIX_SUCCESS;
}

// The library also starts a collective from which a local participant has disconnected.
bool has_lost_participant(std::span<const pmix_info_t> directives) {
  const pmix_value_t* status = find_directive(directives, PMIX_LOCAL_COLLECTIVE_STATUS);
  return status != nullptr && status->data.status != PMIX_SUCCESS;
}

void start_fence(std::span<const pmix_proc_t> processes, std::span<const pmix_info_t> directives,
                 DataExchange::FenceCompletion completion) {
  const auto participants = convert_to_ranks(processes);
  if (!participants || has_lost_participant(directives)) {
    completion(participants ? PMIX_ERR_PROC_TERM_WO_SYNC : PMIX_ERR_BAD_PARAM);
  } else {
    get_server().exchange.start_fence(*participants, std::move(completion));
  }
}

pmix_status_t handle_fence(const pmix_proc_t* processes, size_t process_count,
                           const pmix_info_t* info, size_t info_count, char* collected_data,
                           size_t /*collected_size*/, pmix_modex_cbfunc_t callback,
                           void* argument) {
  std::free(collected_data);
  start_fence({processes, process_count}, {info, info_count},
              [callback, argument](pmix_status_t status) {
                callback(status, nullptr, 0, argument, nullptr, nullptr);
              });
  return PMIX_SUCCESS;
}

// Within one namespace, PMIx_Connect and PMIx_Disconnect only synchronize their participants.
pmix_status_t handle_connect(const pmix_proc_t* processes, size_t process_count,
                             const pmix_info_t* info, size_t info_count, pmix_op_cbfunc_t callback,
                             void* argument) {
  start_fence({processes, process_count}, {info, info_count},
              [callback, argument](pmix_status_t status) { callback(status, argument); });
  return PMIX_SUCCESS;
}

// NOLINTNEXTLINE(readability-non-const-parameter): the module's signature
pmix_status_t handle_group(pmix_group_operation_t operation, char* group_name,
                           const pmix_proc_t* members, size_t member_count, const pmix_info_t* info,
                           size_t info_count, pmix_info_cbfunc_t callback, void* argument) {
  // OpenPMIx 5.0.8 requests this twice, and then uses freed memory, unless it completes at once.
  if (operation == PMIX_GROUP_DESTRUCT &&
      find_directive({info, info_count}, PMIX_GROUP_LOCAL_ONLY) != nullptr) {
    return PMIX_OPERATION_SUCCEEDED;
  }
  const auto participants = convert_to_ranks({members, member_count});
  if (!participants || has_lost_participant({info, info_count})) {
    const pmix_status_t status = participants ? PMIX_ERR_PROC_TERM_WO_SYNC : PMIX_ERR_BAD_PARAM;
    callback(status, nullptr, 0, argument, nullptr, nullptr);
  } else {
    start_group_operation(get_server().exchange, *participants, {info, info_count},
                          {group_name, {members, members + member_count}, callback, argument});
  }
  return PMIX_SUCCESS;
}

// Like an abort, the call never completes.
pmix_status_t reject_call(Rank rank, const char* call_name) {
  get_server().channel.send_frame(
      make_frame(wire::pmi::CallRejectedT{.rank = rank, .call_name = call_name}));
  return PMIX_SUCCESS;
}

pmix_status_t reject_spawn(const pmix_proc_t* process, const pmix_info_t* /*job_info*/,
                           size_t /*info_count*/, const pmix_app_t* /*applications*/,
                           size_t /*application_count*/, pmix_spawn_cbfunc_t /*callback*/,
                           void* /*argument*/) {
  return reject_call(process->rank, "MPI_Comm_spawn or PMIx_Spawn");
}

// The root of Open MPI's connect and accept publishes PORT:connect or PORT:accept. On an error it
// returns without telling the other ranks of the call.
pmix_status_t reject_publication(const pmix_proc_t* process, const pmix_info_t* info,
                                 size_t info_count, pmix_op_cbfunc_t /*callback*/,
                                 void* /*argument*/) {
  for (const pmix_info_t& entry : std::span(info, info_count)) {
    const std::string_view key = entry.key;
    if (key.ends_with(":connect")) return reject_call(process->rank, "MPI_Comm_connect");
    if (key.ends_with(":accept")) return reject_call(process->rank, "MPI_Comm_accept");
  }
  return PMIX_ERR_NOT_SUPPORTED;
}

pmix_status_t reject_group(pmix_group_operation_t /*operation*/, char* /*group_name*/,
                           const pmix_proc_t* /*members*/, size_t /*member_count*/,
                           const pmix_info_t* /*info*/, size_t /*info_count*/,
                           pmix_info_cbfunc_t /*callback*/, void* /*argument*/) {
  get_server().channel.send_frame(make_frame(wire::pmi::EndJobT{
      .reason = "PMIx_Group_construct, which MPI sessions use, needs ranks with a libpmix of "
                "release 4.2 to 5.0 that banyan-pmix can load"}));
  return PMIX_SUCCESS;
}

}  // namespace

pmix_server_module_t make_host_module(bool supports_groups) {
  return {.client_connected = &handle_connection,
          .client_finalized = &handle_finalization,
          .abort = &handle_abort,
          .fence_nb = &handle_fence,
          .publish = &reject_publication,
          .spawn = &reject_spawn,
          .connect = &handle_connect,
          .disconnect = &handle_connect,
          .notify_event = &forward_event,
          .log = &forward_log,
          .group = supports_groups ? &handle_group : &reject_group};
}

}  // namespace banyan::pmi
