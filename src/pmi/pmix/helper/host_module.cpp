#include "pmi/pmix/helper/host_module.hpp"

#include "pmi/pmix/common/name_requests.hpp"
#include "pmi/pmix/common/spawn_request.hpp"
#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/notifications.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

pmix_status_t handle_connection(const pmix_proc_t* process, void* /*server_object*/,
                                pmix_op_cbfunc_t /*callback*/, void* /*argument*/) {
  get_server().channel.send_frame(make_frame(describe_client(process->rank)));
  return PMIX_OPERATION_SUCCEEDED;
}

pmix_status_t handle_finalization(const pmix_proc_t* process, void* /*server_object*/,
                                  pmix_op_cbfunc_t callback, void* argument) {
  Server& server = get_server();
  server.channel.send_frame(make_frame(wire::pmi::RankFinalizedT{
      .rank = process->rank, .socket_inode = server.finalizing_sockets[process->rank]}));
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

pmix_status_t spawn_job(const pmix_proc_t* process, const pmix_info_t* info, size_t info_count,
                        const pmix_app_t* programs, size_t program_count,
                        pmix_spawn_cbfunc_t callback, void* argument) {
  auto request = make_spawn_request({info, info_count}, {programs, program_count});
  if (!request) return PMIX_ERR_BAD_PARAM;
  Server& server = get_server();
  send_spawn_request(server.service, server.latest_programs.at(process->rank), std::move(*request),
                     [callback, argument](const SpawnOutcome& outcome) {
                       pmix_proc_t child = make_process_name(outcome.job_name, 0);
                       callback(outcome.status, child.nspace, argument);
                     });
  return PMIX_SUCCESS;
}

// The library may hold a lock that a callback takes, so `completion` never runs inline.
pmix_status_t forward_name_request(const pmix_proc_t* process, wire::NameRequestT request,
                                   const std::function<void(const NameResult&)>& completion) {
  Server& server = get_server();
  send_name_request(server.service, server.latest_programs.at(process->rank), std::move(request),
                    [completion](const NameResult& result) {
                      run_after_pending_calls([completion, result] { completion(result); });
                    });
  return PMIX_SUCCESS;
}

pmix_status_t publish_names(const pmix_proc_t* process, const pmix_info_t* info, size_t info_count,
                            pmix_op_cbfunc_t callback, void* argument) {
  auto request = make_publication({info, info_count});
  if (!request) return PMIX_ERR_BAD_PARAM;
  return forward_name_request(process, std::move(*request),
                              [=](const NameResult& result) { callback(result.status, argument); });
}

pmix_status_t look_up_names(const pmix_proc_t* process, char** keys, const pmix_info_t* info,
                            size_t info_count, pmix_lookup_cbfunc_t callback, void* argument) {
  return forward_name_request(
      process, make_key_request(wire::NameOperation::Lookup, keys, {info, info_count}),
      [=](const NameResult& result) { report_lookup(result, callback, argument); });
}

pmix_status_t unpublish_names(const pmix_proc_t* process, char** keys, const pmix_info_t* info,
                              size_t info_count, pmix_op_cbfunc_t callback, void* argument) {
  return forward_name_request(
      process, make_key_request(wire::NameOperation::Unpublish, keys, {info, info_count}),
      [=](const NameResult& result) { callback(result.status, argument); });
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
          .publish = &publish_names,
          .lookup = &look_up_names,
          .unpublish = &unpublish_names,
          .spawn = &spawn_job,
          .register_events = &accept_event_registration,
          .log = &forward_log};
}

}  // namespace banyan::pmi
