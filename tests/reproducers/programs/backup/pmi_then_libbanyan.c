/* Exchanges contact data through PMI-1, as MPI_Init does, unless CONTROL is 1. It then puts and
   fences through libbanyan, and at a signal file reads every rank's libbanyan value. */
#include <banyan/pmi.h>

#include "rank_support.h"

enum { kPmiKeyCount = 16, kPmiValueSize = 4000, kValueSize = 8192 };

static void exchange_contact_data(void) {
  char name[256], key[64], value[kPmiValueSize + 1] = {0};
  int is_spawned, rank;
  if (PMI_Init(&is_spawned) || PMI_Get_rank(&rank) || PMI_KVS_Get_my_name(name, sizeof name))
    exit(2);
  for (int index = 0; index < kPmiKeyCount; ++index) {
    for (int offset = 0; offset < kPmiValueSize; ++offset) value[offset] = 'a' + rand() % 26;
    snprintf(key, sizeof key, "P%d-contact-%c", rank, 'a' + index);
    if (PMI_KVS_Put(name, key, value)) exit(2);
  }
  if (PMI_KVS_Commit(name) || PMI_Barrier() || PMI_Finalize()) exit(2);
}

int main(void) {
  const char* control = getenv("CONTROL");
  if (control == NULL || strcmp(control, "1") != 0) exchange_contact_data();
  initialize_rank();
  put_value("result", kValueSize);
  CHECK(banyan_fence(NULL, NULL));
  record_step("fence");
  wait_for_file("start_gets");
  for (banyan_rank_t rank = 0; rank < job.rank_count; ++rank)
    verify_value(rank, "result", kValueSize);
  record_step("complete");
  return banyan_finalize();
}
