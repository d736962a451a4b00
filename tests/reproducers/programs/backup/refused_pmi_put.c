/* For one rank. Usage: refused_pmi_put KEY_COUNT. Puts KEY_COUNT values of 1,000 bytes through
   libbanyan, replaces a PMI-1 key with a longer value, and fences through both libraries. */
#include <banyan.h>
#include <banyan/pmi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kValueSize = 1000, kLongValueSize = 4000 };

int main(int argc, char** argv) {
  char name[256], key[64], value[kLongValueSize + 1] = "new";
  int is_spawned;
  if (argc < 2 || banyan_init() || PMI_Init(&is_spawned) ||
      PMI_KVS_Get_my_name(name, sizeof name) || PMI_KVS_Put(name, "0-replaced", "old") ||
      PMI_Barrier())
    return 9;
  for (int offset = 3; offset < kLongValueSize; ++offset) value[offset] = 'a' + lrand48() % 26;
  for (long index = strtol(argv[1], NULL, 10); index > 0; --index) {
    snprintf(key, sizeof key, "large-%ld", index);
    if (banyan_put(key, value, kValueSize)) return 9;
  }
  printf("first fence: %d\n", banyan_fence(NULL, NULL));
  /* The get returns after the daemon has handled the put. */
  if (PMI_KVS_Put(name, "0-replaced", value) ||
      PMI_KVS_Get(name, "PMI_process_mapping", value, sizeof value))
    return 9;
  printf("second fence: %d\n", banyan_fence(NULL, NULL));
  if (PMI_Barrier() || PMI_KVS_Get(name, "0-replaced", value, sizeof value)) return 9;
  printf("replaced=%.3s\n", value);
  return banyan_finalize() || PMI_Finalize();
}
