// Two ranks construct a group. With the argument "leave" rank 1 leaves it; otherwise both destruct
// it.
#include <pmix.h>
#include <stdio.h>
#include <string.h>

int main(int argument_count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  pmix_proc_t self;
  if (argument_count != 2 || PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 2;
  pmix_proc_t members[] = {self, self};
  members[0].rank = 0;
  members[1].rank = 1;
  const pmix_info_t directive = {.key = PMIX_GROUP_ASSIGN_CONTEXT_ID,
                                 .value = {.type = PMIX_BOOL, .data.flag = true}};
  pmix_info_t* results = NULL;
  size_t result_count = 0;
  printf("construct status=%d\n",
         PMIx_Group_construct("group", members, 2, &directive, 1, &results, &result_count));
  if (strcmp(arguments[1], "leave") != 0) {
    printf("destruct status=%d\n", PMIx_Group_destruct("group", NULL, 0));
  } else if (self.rank == 1) {
    printf("leave status=%d\n", PMIx_Group_leave("group", NULL, 0));
  }
  return PMIx_Fence(NULL, 0, NULL, 0) != PMIX_SUCCESS || PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
