// Ranks 2 and 6 run a PMIx fence. Ranks 1, 2, 5 and 6 then put a key, run a banyan_fence, and get
// the key of rank 1. Ranks 1 and 5 are 2 s late. With an argument, the first fence is libbanyan's.
#include <banyan.h>
#include <pmix.h>
#include <stdio.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  (void)arguments;
  setvbuf(stdout, NULL, _IOLBF, 0);
  pmix_proc_t self;
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS || banyan_init() != BANYAN_OK) return 2;
  const int is_early = self.rank == 2 || self.rank == 6;
  const int is_late = self.rank == 1 || self.rank == 5;
  if (is_early) {
    pmix_proc_t processes[] = {self, self};
    processes[0].rank = 2;
    processes[1].rank = 6;
    banyan_rank_range_t ranges[] = {{2, 1}, {6, 1}};
    const banyan_rank_set_t participants = {ranges, 2};
    if (argument_count > 1 && banyan_fence(&participants, NULL) != BANYAN_OK) return 2;
    if (argument_count == 1 && PMIx_Fence(processes, 2, NULL, 0) != PMIX_SUCCESS) return 2;
  }
  if (is_late) sleep(2);
  if (is_early || is_late) {
    banyan_rank_range_t ranges[] = {{1, 2}, {5, 2}};
    const banyan_rank_set_t participants = {ranges, 2};
    const void* value = NULL;
    size_t size = 0;
    if (banyan_put("key", "value", 5) != BANYAN_OK) return 2;
    const int fence_status = banyan_fence(&participants, NULL);
    printf("rank %u fence_status=%d get_status=%d\n", self.rank, fence_status,
           banyan_get(1, "key", &value, &size));
  }
  if (PMIx_Fence(NULL, 0, NULL, 0) != PMIX_SUCCESS) return 2;
  PMIx_Finalize(NULL, 0);
  return banyan_finalize();
}
