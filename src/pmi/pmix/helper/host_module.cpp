#include "pmi/pmix/helper/host_module.hpp"

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/notifications.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

pmix_status_t handle_connection(const pmix_proc_t* process, void* /*server_object*/,
                                pmix_op_cbfunc_t /*callback*/, void* /*argument*/) {
  get_server().channel.send_frame(make_frame(wire::pmi::RankInitializedT{
      .rank = process->rank, .socket_inode = find_client_socket_inode(process->rank)}));
  return PMIX_OPERATION_SUCCEEDED;
}

pmix_status_t handle_finalization(const pmix_proc_t* process, void* /*server_object*/,
                                  pmix_op_cbfunc_t callback, void* argument) {
  get_server().channel.send_frame(make_frame(wire::pmi::RankFinalizedT{.rank = process->rank}));
  run_after_pending_calls([callback, argument] { callback(PMIX_SUCCESS, argument); });
  return PMIX_SUCCESS;
}

// Never completes: the rank is terminated with its job, so that no peer fails before the abort is
// known.
pmix_status_t handle_abort(const pmix_proc_t* process, void* /*server_object*/, int exit_code,
                           const char* message, pmix_proc_t* /*targets*/, size_t /*target_count*/,
                           pmix_op_cbfunc_t /*callback*/, void* /*argument*/) {
  get_server().channel.send_frame(make_frame(make_abort(process->rank, exit_code, message)));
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
  return reject_call(process->rank, kSpawnCallName);
}

pmix_status_t reject_publication(const pmix_proc_t* process, const pmix_info_t* info,
                                 size_t info_count, pmix_op_cbfunc_t /*callback*/,
                                 void* /*argument*/) {
  const char* call_name = find_collective_publication({info, info_count});
  return call_name == nullptr ? PMIX_ERR_NOT_SUPPORTED : reject_call(process->rank, call_name);
}

// The library calls it for system events. A client does not report a refused registration's codes
// again, so a refusal would hide their later handlers.
pmix_status_t accept_event_registration(pmix_status_t* /*codes*/, size_t /*code_count*/,
                                        const pmix_info_t* /*directives*/,
                                        size_t /*directive_count*/, pmix_op_cbfunc_t /*callback*/,
                                        void* /*argument*/) {
  return PMIX_OPERATION_SUCCEEDED;
}

}  // namespace

pmix_server_module_t make_host_module() {
  return {.client_connected = &handle_connection,
          .client_finalized = &handle_finalization,
          .abort = &handle_abort,
          .publish = &reject_publication,
          .spawn = &reject_spawn,
          .register_events = &accept_event_registration,
          .log = &forward_log};
}

}  // namespace banyan::pmi
