/* Usage: failed_connections COUNT late|early. Two ranks try COUNT times to connect to a rank of a
   child that crashes. With "late", rank 1 calls only after rank 0 has the error; with "early",
   before the crash. */
#include <pmix.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  pmix_proc_t self, members[2];
  if (argc == 1) { /* the child, whose rank 1 outlives the calls */
    if (strcmp(getenv("PMIX_RANK"), "0") == 0) usleep(30000), raise(SIGKILL);
    return usleep(100000);
  }
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 9;
  const bool is_late = strcmp(argv[2], "late") == 0;
  PMIX_LOAD_PROCID(&members[0], self.nspace, PMIX_RANK_WILDCARD);
  members[1].rank = 0;
  for (int index = 0; index < atoi(argv[1]); ++index) {
    char key[32];
    snprintf(key, sizeof(key), "child%d", index);
    pmix_info_t info = {0};
    if (self.rank == 0) {
      char* arguments[] = {argv[0], NULL};
      pmix_app_t child = {.cmd = argv[0], .argv = arguments, .maxprocs = 2};
      if (PMIx_Spawn(NULL, 0, &child, 1, members[1].nspace) != PMIX_SUCCESS) return 10;
      if (is_late) PMIx_Connect(members, 2, NULL, 0);
      PMIx_Info_load(&info, key, members[1].nspace, PMIX_STRING);
      PMIx_Publish(&info, 1);
      if (!is_late) PMIx_Connect(members, 2, NULL, 0);
    } else {
      const bool should_wait = true;
      pmix_pdata_t data = {0};
      strcpy(data.key, key);
      PMIx_Info_load(&info, PMIX_WAIT, &should_wait, PMIX_BOOL);
      if (PMIx_Lookup(&data, 1, &info, 1) != PMIX_SUCCESS) return 11;
      strcpy(members[1].nspace, data.value.data.string);
      PMIx_Connect(members, 2, NULL, 0);
    }
    if (self.rank == 0 && index % 100 == 0)
      printf("%d calls have returned\n", index + 1), fflush(stdout);
  }
  return PMIx_Fence(NULL, 0, NULL, 0) || PMIx_Finalize(NULL, 0);
}
