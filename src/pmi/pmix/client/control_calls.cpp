// Calls to the resource manager. Of these, banyan serves only the removal of files.
#include "pmi/pmix/client/library.hpp"

namespace banyan::pmi {
namespace {

// The other ranks of a collective call would wait forever for one that gets an error.
pmix_status_t reject_call(Session& session, const char* call_name) {
  if (call_name == nullptr) return PMIX_ERR_NOT_SUPPORTED;
  return session.end_job(
      make_frame(wire::pmi::CallRejectedT{.rank = session.get_rank(), .call_name = call_name}));
}

// The daemon removes the paths when the job's last local rank has ended.
pmix_status_t register_removals(Session& session, InfoSpan directives) {
  if (find_directive(directives, PMIX_CLEANUP_IGNORE) != nullptr ||
      has_flag(directives, PMIX_CLEANUP_LEAVE_TOPDIR)) {
    return PMIX_ERR_NOT_SUPPORTED;
  }
  pmix_status_t status = PMIX_ERR_NOT_SUPPORTED;
  const Lock lock = session.acquire_lock();
  for (const pmix_info_t& directive : directives) {
    const char* directory = find_string({&directive, 1}, PMIX_REGISTER_CLEANUP_DIR);
    const char* path =
        directory != nullptr ? directory : find_string({&directive, 1}, PMIX_REGISTER_CLEANUP);
    if (path == nullptr) continue;
    if (*path != '/') return PMIX_ERR_BAD_PARAM;  // the daemon has another working directory
    session.get_service().send_frame(make_frame(wire::pmi::RemoveAtExitT{
        .path = path,
        .is_recursive = directory != nullptr && has_flag(directives, PMIX_CLEANUP_RECURSIVE) &&
                        !has_flag(directives, PMIX_CLEANUP_EMPTY)}));
    status = PMIX_SUCCESS;
  }
  return status;
}

// libpmix answers the queries about itself without a server.
bool is_library_query(const pmix_query_t* queries, size_t query_count) {
  if (query_count == 0 || queries->keys == nullptr || queries->keys[0] == nullptr) return false;
  const std::string_view key = queries->keys[0];
  if (key != PMIX_QUERY_STABLE_ABI_VERSION && key != PMIX_QUERY_PROVISIONAL_ABI_VERSION) {
    return false;
  }
  initialize_utilities();
  return true;
}

}  // namespace
}  // namespace banyan::pmi

using namespace banyan::pmi;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): pmix.h abbreviates
pmix_status_t PMIx_Job_control(const pmix_proc_t* targets, size_t target_count,
                               const pmix_info_t* info, size_t info_count, pmix_info_t** results,
                               size_t* result_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Job_control, targets, target_count, info, info_count, results,
                                 result_count);
  clear_results(results, result_count);
  return register_removals(*session, make_span(info, info_count));
}

pmix_status_t PMIx_Job_control_nb(const pmix_proc_t* targets, size_t target_count,
                                  const pmix_info_t* info, size_t info_count,
                                  pmix_info_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Job_control_nb, targets, target_count, info, info_count,
                                 callback, argument);
  return complete_without_results(
      *session, register_removals(*session, make_span(info, info_count)), callback, argument);
}

pmix_status_t PMIx_Query_info(pmix_query_t* queries, size_t query_count, pmix_info_t** results,
                              size_t* result_count) {
  if (!find_session() || is_library_query(queries, query_count)) {
    return BANYAN_CALL_ORIGINAL(PMIx_Query_info, queries, query_count, results, result_count);
  }
  clear_results(results, result_count);
  return PMIX_ERR_NOT_SUPPORTED;
}

pmix_status_t PMIx_Query_info_nb(pmix_query_t* queries, size_t query_count,
                                 pmix_info_cbfunc_t callback, void* argument) {
  const std::shared_ptr<Session> session = find_session();
  if (!session || is_library_query(queries, query_count)) {
    return BANYAN_CALL_ORIGINAL(PMIx_Query_info_nb, queries, query_count, callback, argument);
  }
  return complete_without_results(*session, PMIX_ERR_NOT_SUPPORTED, callback, argument);
}

pmix_status_t PMIx_Spawn(const pmix_info_t* info, size_t info_count, const pmix_app_t* programs,
                         size_t program_count, char* job_name) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Spawn, info, info_count, programs, program_count, job_name);
  return reject_call(*session, kSpawnCallName);
}

pmix_status_t PMIx_Spawn_nb(const pmix_info_t* info, size_t info_count, const pmix_app_t* programs,
                            size_t program_count, pmix_spawn_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Spawn_nb, info, info_count, programs, program_count, callback,
                                 argument);
  return reject_call(*session, kSpawnCallName);
}

pmix_status_t PMIx_Publish(const pmix_info_t* info, size_t info_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Publish, info, info_count);
  return reject_call(*session, find_collective_publication(make_span(info, info_count)));
}

pmix_status_t PMIx_Publish_nb(const pmix_info_t* info, size_t info_count, pmix_op_cbfunc_t callback,
                              void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Publish_nb, info, info_count, callback, argument);
  return reject_call(*session, find_collective_publication(make_span(info, info_count)));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

// NOLINTBEGIN(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)
#define BANYAN_DEFINE_UNSUPPORTED(function, parameters, ...) \
  pmix_status_t function parameters {                        \
    BANYAN_FIND_SESSION_OR_FORWARD(function, __VA_ARGS__);   \
    return PMIX_ERR_NOT_SUPPORTED;                           \
  }

BANYAN_DEFINE_UNSUPPORTED(PMIx_Lookup,
                          (pmix_pdata_t * data, size_t count, const pmix_info_t* info,
                           size_t info_count),
                          data, count, info, info_count)
BANYAN_DEFINE_UNSUPPORTED(PMIx_Lookup_nb,
                          (char** keys, const pmix_info_t* info, size_t info_count,
                           pmix_lookup_cbfunc_t callback, void* argument),
                          keys, info, info_count, callback, argument)
BANYAN_DEFINE_UNSUPPORTED(PMIx_Unpublish, (char** keys, const pmix_info_t* info, size_t info_count),
                          keys, info, info_count)
BANYAN_DEFINE_UNSUPPORTED(PMIx_Unpublish_nb,
                          (char** keys, const pmix_info_t* info, size_t info_count,
                           pmix_op_cbfunc_t callback, void* argument),
                          keys, info, info_count, callback, argument)
BANYAN_DEFINE_UNSUPPORTED(PMIx_Allocation_request,
                          (pmix_alloc_directive_t directive, pmix_info_t* info, size_t info_count,
                           pmix_info_t** results, size_t* result_count),
                          directive, info, info_count, results, result_count)
BANYAN_DEFINE_UNSUPPORTED(PMIx_Allocation_request_nb,
                          (pmix_alloc_directive_t directive, pmix_info_t* info, size_t info_count,
                           pmix_info_cbfunc_t callback, void* argument),
                          directive, info, info_count, callback, argument)
BANYAN_DEFINE_UNSUPPORTED(PMIx_Process_monitor,
                          (const pmix_info_t* monitor, pmix_status_t code, const pmix_info_t* info,
                           size_t info_count, pmix_info_t** results, size_t* result_count),
                          monitor, code, info, info_count, results, result_count)
BANYAN_DEFINE_UNSUPPORTED(PMIx_Process_monitor_nb,
                          (const pmix_info_t* monitor, pmix_status_t code, const pmix_info_t* info,
                           size_t info_count, pmix_info_cbfunc_t callback, void* argument),
                          monitor, code, info, info_count, callback, argument)
// NOLINTEND(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)
