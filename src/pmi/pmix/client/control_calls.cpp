// Calls to the resource manager. Of these, banyan serves spawns and the removal of files.
#include "pmi/pmix/client/library.hpp"
#include "pmi/pmix/common/spawn_request.hpp"

namespace banyan::pmi {
namespace {

// A program without a directory gets the caller's current one, as with libpmix.
auto make_spawn(Session& session, InfoSpan directives, std::span<const pmix_app_t> programs) {
  auto request = make_spawn_request(directives, programs);
  std::array<char, PATH_MAX> directory{};
  if (request && ::getcwd(directory.data(), directory.size()) != nullptr) {
    for (const auto& program : request->request->programs) {
      if (program->working_directory.empty()) program->working_directory = directory.data();
    }
  }
  return [&session, request = std::move(request)](Lock&, const auto& complete) {
    if (request) {
      send_spawn_request(session.get_service(), session.get_program(), *request, complete);
    } else {
      complete(SpawnOutcome{PMIX_ERR_BAD_PARAM});
    }
  };
}

// The daemon removes the paths when the job's last local rank has ended.
pmix_status_t register_removals(Session& session, InfoSpan directives) {
  if (find_directive(directives, PMIX_CLEANUP_IGNORE) != nullptr ||
      has_flag(directives, PMIX_CLEANUP_LEAVE_TOPDIR)) {
    return PMIX_ERR_NOT_SUPPORTED;
  }
  std::vector<wire::pmi::RemoveAtExitT> requests;
  for (const pmix_info_t& directive : directives) {
    const char* directories = find_string({&directive, 1}, PMIX_REGISTER_CLEANUP_DIR);
    const char* paths =
        directories != nullptr ? directories : find_string({&directive, 1}, PMIX_REGISTER_CLEANUP);
    if (paths == nullptr) continue;
    const bool is_recursive = directories != nullptr &&
                              has_flag(directives, PMIX_CLEANUP_RECURSIVE) &&
                              !has_flag(directives, PMIX_CLEANUP_EMPTY);
    std::string_view rest = paths;
    do {
      const std::string_view path = rest.substr(0, rest.find(','));
      // The daemon has another working directory.
      if (!path.starts_with('/')) return PMIX_ERR_BAD_PARAM;
      requests.push_back({.path = std::string(path), .is_recursive = is_recursive});
      rest.remove_prefix(std::min(path.size() + 1, rest.size()));
    } while (!rest.empty());
  }
  const Lock lock = session.acquire_lock();
  for (const auto& request : requests) session.get_service().send_frame(make_frame(request));
  return requests.empty() ? PMIX_ERR_NOT_SUPPORTED : PMIX_SUCCESS;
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
  const auto outcome = session->run_operation<SpawnOutcome>(
      make_spawn(*session, make_span(info, info_count), make_span(programs, program_count)),
      {PMIX_ERR_UNREACH});
  if (job_name != nullptr) job_name[outcome.job_name.copy(job_name, PMIX_MAX_NSLEN)] = '\0';
  return outcome.status;
}

pmix_status_t PMIx_Spawn_nb(const pmix_info_t* info, size_t info_count, const pmix_app_t* programs,
                            size_t program_count, pmix_spawn_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Spawn_nb, info, info_count, programs, program_count, callback,
                                 argument);
  return session->start_operation<SpawnOutcome>(
      make_spawn(*session, make_span(info, info_count), make_span(programs, program_count)),
      [callback, argument](const SpawnOutcome& outcome) {
        pmix_proc_t child = make_process_name(outcome.job_name, 0);
        if (callback != nullptr) callback(outcome.status, child.nspace, argument);
      });
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

// NOLINTBEGIN(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)
#define BANYAN_DEFINE_UNSUPPORTED(function, parameters, ...) \
  pmix_status_t function parameters {                        \
    BANYAN_FIND_SESSION_OR_FORWARD(function, __VA_ARGS__);   \
    return PMIX_ERR_NOT_SUPPORTED;                           \
  }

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
