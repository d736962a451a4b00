// Local definitions of what the client would import. It names no libpmix as its dependency, because
// the program's may have any soname and need not be in the global scope.
#include <pmix_tool.h>

#include "pmi/pmix/client/library.hpp"

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): pmix.h abbreviates
void PMIx_Data_array_destruct(pmix_data_array_t* array) {
  BANYAN_CALL_ORIGINAL(PMIx_Data_array_destruct, array);
}

const char* PMIx_Error_string(pmix_status_t status) {
  return BANYAN_CALL_ORIGINAL(PMIx_Error_string, status);
}

const char* PMIx_Get_version() { return BANYAN_CALL_ORIGINAL(PMIx_Get_version); }

pmix_status_t PMIx_Info_load(pmix_info_t* info, const char* key, const void* data,
                             pmix_data_type_t type) {
  return BANYAN_CALL_ORIGINAL(PMIx_Info_load, info, key, data, type);
}

void PMIx_Value_destruct(pmix_value_t* value) { BANYAN_CALL_ORIGINAL(PMIx_Value_destruct, value); }

pmix_status_t PMIx_tool_init(pmix_proc_t* process, pmix_info_t* info, size_t info_count) {
  return BANYAN_CALL_ORIGINAL(PMIx_tool_init, process, info, info_count);
}

// The static libgcc would import this function of glibc 2.35, which RHEL 9 lacks. It serves only
// exceptions of the client's own C++ library, which end the process.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int find_no_object(void*, void*) asm("_dl_find_object");
int find_no_object(void* /*address*/, void* /*result*/) { return -1; }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
