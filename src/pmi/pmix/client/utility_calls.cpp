// The functions of libpmix that need no server, but crash or fail unless it is initialized.
#include "pmi/pmix/client/library.hpp"

namespace {

// Without a server, libpmix knows no process. A null pointer selects its own encoding.
const pmix_proc_t* select_peer(const pmix_proc_t* process) {
  return banyan::pmi::find_session() ? nullptr : process;
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)
#define BANYAN_DEFINE_UTILITY(Result, function, parameters, ...) \
  Result function parameters {                                   \
    banyan::pmi::initialize_utilities();                         \
    return BANYAN_CALL_ORIGINAL(function, __VA_ARGS__);          \
  }

BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Data_pack,
                      (const pmix_proc_t* target, pmix_data_buffer_t* buffer, void* values,
                       int32_t count, pmix_data_type_t type),
                      select_peer(target), buffer, values, count, type)
BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Data_unpack,
                      (const pmix_proc_t* source, pmix_data_buffer_t* buffer, void* values,
                       int32_t* count, pmix_data_type_t type),
                      select_peer(source), buffer, values, count, type)
BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Data_copy,
                      (void** destination, void* source, pmix_data_type_t type), destination,
                      source, type)
BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Data_print,
                      (char** output, char* prefix, void* source, pmix_data_type_t type), output,
                      prefix, source, type)
BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Data_copy_payload,
                      (pmix_data_buffer_t * destination, pmix_data_buffer_t* source), destination,
                      source)
BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Data_embed,
                      (pmix_data_buffer_t * buffer, const pmix_byte_object_t* payload), buffer,
                      payload)
BANYAN_DEFINE_UTILITY(bool, PMIx_Data_compress,
                      (const uint8_t* input, size_t input_size, uint8_t** output,
                       size_t* output_size),
                      input, input_size, output, output_size)
BANYAN_DEFINE_UTILITY(bool, PMIx_Data_decompress,
                      (const uint8_t* input, size_t input_size, uint8_t** output,
                       size_t* output_size),
                      input, input_size, output, output_size)
BANYAN_DEFINE_UTILITY(const char*, PMIx_Get_attribute_string, (const char* name), name)
BANYAN_DEFINE_UTILITY(const char*, PMIx_Get_attribute_name, (const char* key), key)
BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Load_topology, (pmix_topology_t * topology), topology)
BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Parse_cpuset_string,
                      (const char* text, pmix_cpuset_t* cpus), text, cpus)
BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Get_relative_locality,
                      (const char* first, const char* second, pmix_locality_t* locality), first,
                      second, locality)
BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Get_credential,
                      (const pmix_info_t* info, size_t info_count, pmix_byte_object_t* credential),
                      info, info_count, credential)
BANYAN_DEFINE_UTILITY(pmix_status_t, PMIx_Validate_credential,
                      (const pmix_byte_object_t* credential, const pmix_info_t* info,
                       size_t info_count, pmix_info_t** results, size_t* result_count),
                      credential, info, info_count, results, result_count)
// NOLINTEND(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)

namespace {

// libpmix's client loads the topology in PMIx_Init, and some functions rely on that.
void load_topology() {
  if (!banyan::pmi::find_session()) return;
  static pmix_topology_t topology{};
  static std::once_flag flag;
  std::call_once(flag, [] { PMIx_Load_topology(&topology); });
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): pmix.h abbreviates
pmix_status_t PMIx_Get_cpuset(pmix_cpuset_t* cpus, pmix_bind_envelope_t envelope) {
  load_topology();
  return BANYAN_CALL_ORIGINAL(PMIx_Get_cpuset, cpus, envelope);
}

pmix_status_t PMIx_Compute_distances(pmix_topology_t* topology, pmix_cpuset_t* cpus,
                                     pmix_info_t* info, size_t info_count,
                                     pmix_device_distance_t** distances, size_t* distance_count) {
  load_topology();
  return BANYAN_CALL_ORIGINAL(PMIx_Compute_distances, topology, cpus, info, info_count, distances,
                              distance_count);
}

pmix_status_t PMIx_Compute_distances_nb(pmix_topology_t* topology, pmix_cpuset_t* cpus,
                                        pmix_info_t* info, size_t info_count,
                                        pmix_device_dist_cbfunc_t callback, void* argument) {
  load_topology();
  return BANYAN_CALL_ORIGINAL(PMIx_Compute_distances_nb, topology, cpus, info, info_count, callback,
                              argument);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
