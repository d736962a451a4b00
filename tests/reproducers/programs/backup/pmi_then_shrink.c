/* Exchanges contact data through PMI-1, as MPI_Init does, and finalizes PMI. At a signal file it
   initializes libbanyan, waits for a death, and shrinks the job. It never gets a value. */
#include <banyan/pmi.h>

#include "rank_support.h"

enum { kKeyCount = 64, kValueSize = 4000 };

int main(void) {
  char name[256], key[64], value[kValueSize + 1] = {0};
  int is_spawned, rank;
  banyan_rank_set_t survivors;
  if (PMI_Init(&is_spawned) || PMI_Get_rank(&rank) || PMI_KVS_Get_my_name(name, sizeof name))
    return 2;
  for (int index = 0; index < kKeyCount; ++index) {
    for (int offset = 0; offset < kValueSize; ++offset) value[offset] = 'a' + rand() % 26;
    snprintf(key, sizeof key, "P%d-contact-%c%c", rank, 'a' + index / 8, 'a' + index % 8);
    if (PMI_KVS_Put(name, key, value)) return 2;
  }
  if (PMI_KVS_Commit(name) || PMI_Barrier() || PMI_Finalize()) return 2;
  job.rank = rank;
  record_step("pmi_finalized");
  wait_for_file("start_libbanyan");
  initialize_rank();
  CHECK(banyan_wait_for_failure(0, BANYAN_NO_TIMEOUT));
  CHECK(banyan_shrink(NULL, &survivors));
  record_step("complete");
  return banyan_finalize();
}
