// Rank 0 prints the PMIX_LOCAL_PEERS of rank 2, or the error of that get.
#include <pmix.h>
#include <stdio.h>

int main(void) {
  pmix_proc_t process;
  if (PMIx_Init(&process, NULL, 0) != PMIX_SUCCESS) return 2;
  if (process.rank == 0) {
    pmix_value_t* value;
    process.rank = 2;
    const pmix_status_t status = PMIx_Get(&process, PMIX_LOCAL_PEERS, NULL, 0, &value);
    printf("status=%d peers=%s\n", status, status == PMIX_SUCCESS ? value->data.string : "none");
  }
  return PMIx_Fence(NULL, 0, NULL, 0) != PMIX_SUCCESS || PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
