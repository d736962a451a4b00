// PMIx_Publish, PMIx_Lookup and PMIx_Unpublish, as requests to the tree's table of names.
#pragma once

#include "pmi/pmix/common/service_client.hpp"

namespace banyan::pmi {

struct NameResult {
  pmix_status_t status = PMIX_SUCCESS;
  std::vector<wire::PublishedNameT> names;  // of a lookup
};

// It may call libpmix to pack a value. Returns nullopt if that fails, or if `info` has only
// directives.
std::optional<wire::NameRequestT> make_publication(InfoSpan info);
// `keys` ends with a null pointer, or is one.
wire::NameRequestT make_key_request(wire::NameOperation operation, const char* const* keys,
                                    InfoSpan directives);
void send_name_request(ServiceClient& service, const ProgramHandle& caller,
                       wire::NameRequestT request, std::function<void(NameResult)> completion);

// These two may call libpmix to unpack a value. After a success the caller destructs `data.value`.
bool decode_name(const wire::PublishedNameT& name, pmix_pdata_t& data);
void report_lookup(const NameResult& result, pmix_lookup_cbfunc_t callback, void* argument);

}  // namespace banyan::pmi
