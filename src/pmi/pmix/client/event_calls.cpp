// Events and logs. Without a callback, each call is blocking.
#include <syslog.h>

#include "pmi/pmix/client/library.hpp"

namespace banyan::pmi {
namespace {

template <typename Operation>
pmix_status_t run_call(Session& session, const Operation& operation, pmix_op_cbfunc_t callback,
                       void* argument) {
  if (callback == nullptr) return session.run_operation<pmix_status_t>(operation, PMIX_ERR_UNREACH);
  return session.start_operation<pmix_status_t>(operation,
                                                make_status_callback(callback, argument));
}

pmix_status_t write_log(Session& session, InfoSpan entries, InfoSpan directives,
                        pmix_op_cbfunc_t callback, void* argument) {
  if (entries.empty()) return PMIX_ERR_BAD_PARAM;
  std::vector<pmix_info_t> output_entries;
  for (const pmix_info_t& entry : entries) {
    const char* text = find_string({&entry, 1}, PMIX_LOG_SYSLOG);
    if (text == nullptr) text = find_string({&entry, 1}, PMIX_LOG_LOCAL_SYSLOG);
    if (text == nullptr) {
      output_entries.push_back(entry);
    } else {
      ::syslog(static_cast<int>(find_number(directives, PMIX_LOG_SYSLOG_PRI).value_or(LOG_ERR)),
               "%s", text);
    }
  }
  wire::pmi::WriteLogT log{.rank = session.get_rank()};
  const bool is_supported = ServiceClient::make_log(output_entries, directives, log);
  const auto operation = [&](Lock&, const auto& complete) {
    session.get_service().write_log(log, [complete, is_supported](pmix_status_t status) {
      complete(is_supported ? status : PMIX_ERR_NOT_SUPPORTED);
    });
  };
  return run_call(session, operation, callback, argument);
}

}  // namespace
}  // namespace banyan::pmi

using namespace banyan::pmi;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): pmix.h abbreviates
pmix_status_t PMIx_Register_event_handler(pmix_status_t* codes, size_t code_count,
                                          pmix_info_t* info, size_t info_count,
                                          pmix_notification_fn_t handler,
                                          pmix_hdlr_reg_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Register_event_handler, codes, code_count, info, info_count,
                                 handler, callback, argument);
  // The result is the handler's id, or a negative status.
  const auto operation = [&](Lock&, const auto& complete) {
    if (!session->start_thread()) {
      complete(PMIX_ERR_OUT_OF_RESOURCE);
      return;
    }
    session->get_handlers().add_handler(
        make_span(codes, code_count), make_span(info, info_count), handler,
        [complete](pmix_status_t status, size_t id) {
          complete(status == PMIX_SUCCESS ? static_cast<pmix_status_t>(id) : status);
        });
  };
  if (callback == nullptr) {
    return session->run_operation<pmix_status_t>(operation, PMIX_ERR_UNREACH);
  }
  return session->start_operation<pmix_status_t>(
      operation, [callback, argument](pmix_status_t result) {
        callback(std::min(result, PMIX_SUCCESS), std::max(result, 0), argument);
      });
}

pmix_status_t PMIx_Deregister_event_handler(size_t handler_id, pmix_op_cbfunc_t callback,
                                            void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Deregister_event_handler, handler_id, callback, argument);
  const auto operation = [&](Lock&, const auto& complete) {
    complete(session->get_handlers().remove_handler(handler_id) ? PMIX_SUCCESS
                                                                : PMIX_ERR_NOT_FOUND);
  };
  return run_call(*session, operation, callback, argument);
}

// The source of an event is its sender.
pmix_status_t PMIx_Notify_event(pmix_status_t code, const pmix_proc_t* source,
                                pmix_data_range_t range, const pmix_info_t* info, size_t info_count,
                                pmix_op_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Notify_event, code, source, range, info, info_count, callback,
                                 argument);
  const auto encoded_info = encode_info(make_span(info, info_count));
  if (!encoded_info) return PMIX_ERR_UNKNOWN_DATA_TYPE;
  const auto operation = [&](Lock& lock, const auto& complete) {
    session->poll_daemon(lock);  // for the changes of groups
    complete(session->get_handlers().notify_event(code, range, make_span(info, info_count),
                                                  *encoded_info));
  };
  return run_call(*session, operation, callback, argument);
}

pmix_status_t PMIx_Log(const pmix_info_t* entries, size_t entry_count, const pmix_info_t* info,
                       size_t info_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Log, entries, entry_count, info, info_count);
  return write_log(*session, make_span(entries, entry_count), make_span(info, info_count), nullptr,
                   nullptr);
}

pmix_status_t PMIx_Log_nb(const pmix_info_t* entries, size_t entry_count, const pmix_info_t* info,
                          size_t info_count, pmix_op_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Log_nb, entries, entry_count, info, info_count, callback,
                                 argument);
  return write_log(*session, make_span(entries, entry_count), make_span(info, info_count), callback,
                   argument);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
