/* For 3 nodes with 2 ranks each. Usage: dropped_pmix_put SIZE_BYTES.
   Rank 1 replaces a PMIx key, and fences with rank 0. Ranks 0 and 2 put SIZE_BYTES each through
   libbanyan, and ranks 0-3 fence there. Then all ranks fence through PMIx, and rank 4 reads. */
#include <banyan.h>
#include <pmix.h>
#include <stdio.h>
#include <stdlib.h>

enum { kRankCount = 6 };

static pmix_proc_t self;

static void put_string(char* text) {
  pmix_value_t value = {.type = PMIX_STRING, .data.string = text};
  if (PMIx_Put(PMIX_GLOBAL, "replaced", &value) != PMIX_SUCCESS || PMIx_Commit() != PMIX_SUCCESS)
    exit(9);
}

static void fence_first_ranks(size_t rank_count) {
  pmix_proc_t participants[kRankCount];
  const pmix_info_t option = {.key = PMIX_COLLECT_DATA,
                              .value = {.type = PMIX_BOOL, .data.flag = true}};
  if (self.rank >= rank_count) return;
  for (size_t rank = 0; rank < rank_count; ++rank) {
    participants[rank] = self;
    participants[rank].rank = rank;
  }
  if (PMIx_Fence(participants, rank_count, &option, 1) != PMIX_SUCCESS) exit(9);
}

int main(int argc, char** argv) {
  banyan_rank_range_t range = {0, 4};
  const banyan_rank_set_t first_nodes = {&range, 1};
  if (argc < 2 || PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS || banyan_init() != BANYAN_OK) return 9;
  const size_t size_bytes = strtoul(argv[1], NULL, 10);
  put_string("old");
  fence_first_ranks(kRankCount);
  if (self.rank == 1) put_string("new");
  fence_first_ranks(2);
  if (self.rank == 0 || self.rank == 2) banyan_put("large", calloc(size_bytes, 1), size_bytes);
  if (self.rank < 4)
    printf("rank %u: %.14s\n", self.rank, banyan_strerror(banyan_fence(&first_nodes, NULL)));
  fence_first_ranks(kRankCount);
  if (self.rank == 4) {
    pmix_proc_t owner = self;
    pmix_value_t* value;
    owner.rank = 1;
    const pmix_status_t status = PMIx_Get(&owner, "replaced", NULL, 0, &value);
    printf("replaced=%s\n",
           status == PMIX_SUCCESS ? value->data.string : PMIx_Error_string(status));
  }
  return banyan_finalize() || PMIx_Finalize(NULL, 0);
}
