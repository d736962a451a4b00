/* Each rank puts argv[1] bytes under a key of its own. After a fence, each gets the last rank's key
   with PMIX_RANK_UNDEF, or with that rank if CONTROL is 1. */
#include <pmix.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char** argv) {
  const size_t size = argc > 1 ? strtoul(argv[1], NULL, 10) : 2048;
  const pmix_rank_t last_rank = atoi(getenv("BANYAN_SIZE")) - 1;
  const char* control = getenv("CONTROL");
  pmix_proc_t process;
  pmix_key_t key;
  if (PMIx_Init(&process, NULL, 0) != PMIX_SUCCESS) return 2;

  pmix_value_t value = {.type = PMIX_BYTE_OBJECT, .data.bo = {malloc(size), size}};
  srand(process.rank);
  for (size_t index = 0; index < size; ++index) value.data.bo.bytes[index] = rand();
  snprintf(key, sizeof key, "service.%u", process.rank);
  if (PMIx_Put(PMIX_GLOBAL, key, &value) != PMIX_SUCCESS || PMIx_Commit() != PMIX_SUCCESS) return 2;
  pmix_info_t collect;
  const bool is_enabled = true;
  PMIX_INFO_LOAD(&collect, PMIX_COLLECT_DATA, &is_enabled, PMIX_BOOL);
  if (PMIx_Fence(NULL, 0, &collect, 1) != PMIX_SUCCESS) return 2;

  pmix_value_t* result;
  process.rank = control != NULL && strcmp(control, "1") == 0 ? last_rank : PMIX_RANK_UNDEF;
  snprintf(key, sizeof key, "service.%u", last_rank);
  if (PMIx_Get(&process, key, NULL, 0, &result) != PMIX_SUCCESS || result->data.bo.size != size)
    return 1;
  return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
