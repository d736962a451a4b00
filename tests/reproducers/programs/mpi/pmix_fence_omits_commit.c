// In each round rank 0 commits "step" and a new key, and fences with rank 1, which reads that key.
// If it is missing, rank 1 reconnects, which empties its cache, and reads "step" without a
// directive. With the argument "poll", the other ranks keep reading rank 0's "step" meanwhile.
#include <pmix.h>
#include <stdio.h>

#define FLAG(name)                                                \
  &(pmix_info_t) {                                                \
    .key = name, .value = {.type = PMIX_BOOL, .data.flag = true } \
  }
enum { ROUND_COUNT = 300 };

int main(int argument_count, char** arguments) {
  pmix_proc_t self;
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 99;
  pmix_proc_t pair[2] = {self, self};
  pair[0].rank = 0, pair[1].rank = 1;
  pmix_value_t step = {.type = PMIX_INT}, *value;
  PMIx_Put(PMIX_GLOBAL, "step", &step), PMIx_Commit(), PMIx_Fence(NULL, 0, NULL, 0);
  while (self.rank > 1 && argument_count > 1 &&
         PMIx_Get(pair, "step", FLAG(PMIX_GET_REFRESH_CACHE), 1, &value) == PMIX_SUCCESS &&
         value->data.integer < ROUND_COUNT) {
    free(value);
  }
  for (int round = 1; self.rank <= 1 && round <= ROUND_COUNT; ++round) {
    char key[32];
    sprintf(key, "key%d", round);
    step.data.integer = round;
    if (self.rank == 0 && (PMIx_Put(PMIX_GLOBAL, "step", &step) ||
                           PMIx_Put(PMIX_GLOBAL, key, &step) || PMIx_Commit()))
      return 99;
    if (PMIx_Fence(pair, 2, FLAG(PMIX_COLLECT_DATA), 1) != PMIX_SUCCESS) return 99;
    if (self.rank == 0) continue;
    int status = PMIx_Get(pair, key, FLAG(PMIX_IMMEDIATE), 1, &value);
    if (status == PMIX_SUCCESS) continue;
    if (PMIx_Finalize(NULL, 0) || PMIx_Init(&self, NULL, 0) ||
        PMIx_Get(pair, "step", NULL, 0, &value))
      return 99;
    printf("violation: after fence %d, the get of %s has status %d, and step=%d\n", round, key,
           status, value->data.integer);
  }
  PMIx_Fence(NULL, 0, NULL, 0);
  return PMIx_Finalize(NULL, 0);
}
