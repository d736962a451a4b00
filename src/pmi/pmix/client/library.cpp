#include "pmi/pmix/client/library.hpp"

#include <pmix_tool.h>

#include "pmi/pmix/client/library_hooks.hpp"
#include "pmi/pmix/client/plugin_hooks.hpp"
#include "pmi/pmix/common/release.hpp"

namespace banyan::pmi {
namespace {

// It is never destroyed, because a program's exit handlers may finalize.
struct Library {
  std::mutex lifetime_mutex;  // is held while a session starts
  std::mutex session_mutex;
  std::shared_ptr<Session> session;
  int initialization_count = 0;
  std::once_flag utilities_flag;
  std::atomic<bool> has_utilities = false;  // libpmix is initialized, but not as a client
};

Library& get_library() {
  static auto* const library = new Library;
  return *library;
}

// Returns nullptr if libpmix's client must serve the process.
std::shared_ptr<Session> open_session() {
  Library& library = get_library();
  const std::lock_guard lifetime_lock(library.lifetime_mutex);
  std::shared_ptr<Session> session = find_session();
  if (!session) {
    // An initialized libpmix is a client already, or a tool or server.
    if (!is_tested_release(get_library_release()) || PMIx_Initialized() != 0) return nullptr;
    session = Session::connect_to_daemon();
    if (!session) return nullptr;
    if (session->get_service().get_keys().get_job().is_oversubscribed) enable_polling_backoff();
    skip_kernel_symbol_search();
    skip_unusable_plugins();
  }
  ++library.initialization_count;
  const std::lock_guard lock(library.session_mutex);
  library.session = session;
  return session;
}

// Returns the session after its last PMIx_Finalize, and otherwise nullptr.
std::shared_ptr<Session> release_session() {
  Library& library = get_library();
  const std::scoped_lock lock(library.lifetime_mutex, library.session_mutex);
  if (!library.session || --library.initialization_count > 0) return nullptr;
  return std::move(library.session);
}

// Open MPI runs as a job of size 1 if libpmix's client cannot connect, so that ends the job.
pmix_status_t initialize_original_client(pmix_proc_t* process, pmix_info_t* info, size_t count) {
  const pmix_status_t status = get_library().has_utilities
                                   ? PMIX_ERR_UNREACH
                                   : BANYAN_CALL_ORIGINAL(PMIx_Init, process, info, count);
  if (status == PMIX_SUCCESS) return status;
  Session::connect_to_daemon("libpmix " + format_release(get_library_release()) +
                             " cannot connect to the PMIx server (" + PMIx_Error_string(status) +
                             "); banyan supports its releases 3.2 to 6.1");
  return status;
}

}  // namespace

std::shared_ptr<Session> find_session() {
  Library& library = get_library();
  const std::lock_guard lock(library.session_mutex);
  return library.session;
}

void initialize_utilities() {
  if (!find_session()) return;
  Library& library = get_library();
  std::call_once(library.utilities_flag, [&library] {
    library.has_utilities = true;
    pmix_proc_t process{};
    pmix_info_t directive = make_flag_info(PMIX_TOOL_DO_NOT_CONNECT);
    PMIx_tool_init(&process, &directive, 1);
  });
}

}  // namespace banyan::pmi

using namespace banyan::pmi;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): pmix.h abbreviates
pmix_status_t PMIx_Init(pmix_proc_t* process, pmix_info_t* info, size_t info_count) {
  const std::shared_ptr<Session> session = open_session();
  if (!session) return initialize_original_client(process, info, info_count);
  if (process != nullptr) *process = session->make_name(session->get_rank());
  // The other programming models of the process may have a handler for this.
  if (find_directive(make_span(info, info_count), PMIX_PROGRAMMING_MODEL) != nullptr) {
    std::vector<pmix_info_t> model(info, info + info_count);
    model.push_back(make_flag_info(PMIX_EVENT_NON_DEFAULT));
    PMIx_Notify_event(PMIX_MODEL_DECLARED, nullptr, PMIX_RANGE_PROC_LOCAL, model.data(),
                      model.size(), nullptr, nullptr);
  }
  return PMIX_SUCCESS;
}

int PMIx_Initialized() {
  if (find_session()) return 1;
  return get_library().has_utilities ? 0 : BANYAN_CALL_ORIGINAL(PMIx_Initialized);
}

pmix_status_t PMIx_Finalize(const pmix_info_t* info, size_t info_count) {
  if (!find_session()) {
    return get_library().has_utilities ? PMIX_ERR_INIT
                                       : BANYAN_CALL_ORIGINAL(PMIx_Finalize, info, info_count);
  }
  const pmix_status_t status = has_flag(make_span(info, info_count), PMIX_EMBED_BARRIER)
                                   ? PMIx_Fence(nullptr, 0, nullptr, 0)
                                   : PMIX_SUCCESS;
  if (const std::shared_ptr<Session> session = release_session()) session->finalize_session();
  return status;
}

// It does not return: the rank is terminated with its job, so that no peer fails before the abort
// is known.
pmix_status_t PMIx_Abort(int exit_code, const char* message, pmix_proc_t* targets,
                         size_t target_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Abort, exit_code, message, targets, target_count);
  return session->end_job(banyan::make_frame(make_abort(session->get_rank(), exit_code, message)));
}

void PMIx_Progress() { BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Progress); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
