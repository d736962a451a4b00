#include <err.h>
#include <pmix.h>

#include "client.hpp"

namespace banyan::bench {
namespace {

constexpr pmix_key_t kKey = "workload";

pmix_proc_t own_process;

void check_status(pmix_status_t status, const char* function_name) {
  if (status != PMIX_SUCCESS) {
    errx(EXIT_FAILURE, "%s: %s", function_name, PMIx_Error_string(status));
  }
}

// The result is valid until the next call.
const pmix_value_t& fetch_value(pmix_rank_t rank, const char* key, pmix_data_type_t expected_type) {
  static pmix_value_t* value = nullptr;
  if (value != nullptr) PMIX_VALUE_RELEASE(value);
  pmix_proc_t process = own_process;
  process.rank = rank;
  check_status(PMIx_Get(&process, key, nullptr, 0, &value), "PMIx_Get");
  if (value->type != expected_type) errx(EXIT_FAILURE, "key %s has type %d", key, value->type);
  return *value;
}

}  // namespace

JobPosition initialize_client() {
  check_status(PMIx_Init(&own_process, nullptr, 0), "PMIx_Init");
  return {own_process.rank,
          fetch_value(PMIX_RANK_WILDCARD, PMIX_JOB_SIZE, PMIX_UINT32).data.uint32};
}

void put_value(const Value& value) {
  pmix_value_t object{.type = PMIX_BYTE_OBJECT};
  object.data.bo = {const_cast<char*>(reinterpret_cast<const char*>(value.data())), value.size()};
  check_status(PMIx_Put(PMIX_GLOBAL, kKey, &object), "PMIx_Put");
  check_status(PMIx_Commit(), "PMIx_Commit");
}

void run_fence(bool has_new_data) {
  pmix_info_t collect_data{.key = PMIX_COLLECT_DATA, .value = {.type = PMIX_BOOL}};
  collect_data.value.data.flag = has_new_data && std::getenv("WORKLOAD_DIRECT_MODEX") == nullptr;
  check_status(PMIx_Fence(nullptr, 0, &collect_data, 1), "PMIx_Fence");
}

std::span<const uint8_t> get_value(uint32_t rank) {
  const pmix_byte_object_t& object = fetch_value(rank, kKey, PMIX_BYTE_OBJECT).data.bo;
  return {reinterpret_cast<const uint8_t*>(object.bytes), object.size};
}

void finalize_client() { check_status(PMIx_Finalize(nullptr, 0), "PMIx_Finalize"); }

}  // namespace banyan::bench
