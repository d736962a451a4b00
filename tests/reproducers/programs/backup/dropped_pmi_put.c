/* Usage: dropped_pmi_put KEY_COUNT. Rank 0 replaces one PMI-1 key and adds another. Each rank puts
   KEY_COUNT values of 1,000 bytes through libbanyan, and fences. After a barrier, rank 1 reads. */
#include <banyan.h>
#include <banyan/pmi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kValueSize = 1000 };

static char name[256];

static void print_value(const char* key) {
  char value[kValueSize];
  printf("%s=%s\n", key, PMI_KVS_Get(name, key, value, sizeof value) == 0 ? value : "error");
}

int main(int argc, char** argv) {
  char key[64], value[kValueSize + 1] = {0};
  int is_spawned, rank;
  if (argc < 2 || banyan_init() || PMI_Init(&is_spawned) || PMI_Get_rank(&rank) ||
      PMI_KVS_Get_my_name(name, sizeof name))
    return 9;
  if ((rank == 0 && PMI_KVS_Put(name, "replaced", "old")) || PMI_Barrier()) return 9;
  if (rank == 0 && (PMI_KVS_Put(name, "replaced", "new") || PMI_KVS_Put(name, "added", "new")))
    return 9;
  for (long index = strtol(argv[1], NULL, 10); index > 0; --index) {
    for (int offset = 0; offset < kValueSize; ++offset) value[offset] = 'a' + lrand48() % 26;
    snprintf(key, sizeof key, "large-%d-%ld", rank, index);
    if (banyan_put(key, value, kValueSize)) return 9;
  }
  printf("rank %d: fence: %d\n", rank, banyan_fence(NULL, NULL));
  const int status = PMI_Barrier();
  printf("rank %d: barrier: %d\n", rank, status);
  if (rank == 1 && status == 0) {
    print_value("replaced");
    print_value("added");
  }
  return banyan_finalize() || PMI_Finalize();
}
