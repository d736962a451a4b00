// Publications and lookups of names.
#include "pmi/pmix/client/library.hpp"
#include "pmi/pmix/common/name_requests.hpp"

namespace banyan::pmi {
namespace {

auto make_operation(Session& session, const wire::NameRequestT& request) {
  return [&](Lock&, const auto& complete) {
    send_name_request(session.get_service(), session.get_program(), request, complete);
  };
}

NameResult run_request(Session& session, const wire::NameRequestT& request) {
  return session.run_operation<NameResult>(make_operation(session, request), {PMIX_ERR_UNREACH});
}

pmix_status_t start_request(Session& session, const wire::NameRequestT& request,
                            pmix_op_cbfunc_t callback, void* argument) {
  return session.start_operation<NameResult>(
      make_operation(session, request), [callback, argument](const NameResult& result) {
        make_status_callback(callback, argument)(result.status);
      });
}

}  // namespace
}  // namespace banyan::pmi

using namespace banyan::pmi;
using banyan::wire::NameOperation;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): pmix.h abbreviates
pmix_status_t PMIx_Publish(const pmix_info_t* info, size_t info_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Publish, info, info_count);
  const auto request = make_publication(make_span(info, info_count));
  return request ? run_request(*session, *request).status : PMIX_ERR_BAD_PARAM;
}

pmix_status_t PMIx_Publish_nb(const pmix_info_t* info, size_t info_count, pmix_op_cbfunc_t callback,
                              void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Publish_nb, info, info_count, callback, argument);
  const auto request = make_publication(make_span(info, info_count));
  return request ? start_request(*session, *request, callback, argument) : PMIX_ERR_BAD_PARAM;
}

// The value of a key that is not found has the type PMIX_UNDEF.
pmix_status_t PMIx_Lookup(pmix_pdata_t* data, size_t count, const pmix_info_t* info,
                          size_t info_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Lookup, data, count, info, info_count);
  if (data == nullptr || count == 0) return PMIX_ERR_BAD_PARAM;
  const std::span items(data, count);
  std::vector<const char*> keys;
  for (const pmix_pdata_t& item : items) keys.push_back(item.key);
  keys.push_back(nullptr);
  NameResult result = run_request(
      *session, make_key_request(NameOperation::Lookup, keys.data(), make_span(info, info_count)));
  for (pmix_pdata_t& item : items) {
    const auto name =
        std::ranges::find(result.names, std::string(item.key), &banyan::wire::PublishedNameT::key);
    item.value.type = PMIX_UNDEF;
    if (name != result.names.end() && !decode_name(*name, item)) {
      result.status = PMIX_ERR_UNPACK_FAILURE;
    }
  }
  return result.status;
}

pmix_status_t PMIx_Lookup_nb(char** keys, const pmix_info_t* info, size_t info_count,
                             pmix_lookup_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Lookup_nb, keys, info, info_count, callback, argument);
  if (keys == nullptr || callback == nullptr) return PMIX_ERR_BAD_PARAM;
  return session->start_operation<NameResult>(
      make_operation(*session,
                     make_key_request(NameOperation::Lookup, keys, make_span(info, info_count))),
      [callback, argument](const NameResult& result) {
        report_lookup(result, callback, argument);
      });
}

pmix_status_t PMIx_Unpublish(char** keys, const pmix_info_t* info, size_t info_count) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Unpublish, keys, info, info_count);
  return run_request(*session,
                     make_key_request(NameOperation::Unpublish, keys, make_span(info, info_count)))
      .status;
}

pmix_status_t PMIx_Unpublish_nb(char** keys, const pmix_info_t* info, size_t info_count,
                                pmix_op_cbfunc_t callback, void* argument) {
  BANYAN_FIND_SESSION_OR_FORWARD(PMIx_Unpublish_nb, keys, info, info_count, callback, argument);
  return start_request(
      *session, make_key_request(NameOperation::Unpublish, keys, make_span(info, info_count)),
      callback, argument);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
