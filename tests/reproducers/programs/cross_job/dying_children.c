/* Usage: dying_children ROUND_COUNT crash|disconnect. In each round it spawns a child, which
   commits 256 KiB and connects. The child then crashes or disconnects, so at most one child's value
   is in use. */
#include <pmix.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile int death_count;

static void handle_death(size_t id, pmix_status_t code, const pmix_proc_t* source,
                         pmix_info_t* info, size_t info_count, pmix_info_t* results,
                         size_t result_count, pmix_event_notification_cbfunc_fn_t complete,
                         void* argument) {
  ++death_count;
  complete(PMIX_SUCCESS, NULL, 0, NULL, NULL, argument);
}

/* Returns the status of the connection. */
static pmix_status_t run_round(const char* parent_name, const char* child_name,
                               bool child_crashes) {
  pmix_proc_t members[2];
  PMIX_LOAD_PROCID(&members[0], parent_name, PMIX_RANK_WILDCARD);
  PMIX_LOAD_PROCID(&members[1], child_name, PMIX_RANK_WILDCARD);
  const pmix_status_t status = PMIx_Connect(members, 2, NULL, 0);
  return status != PMIX_SUCCESS || child_crashes ? status : PMIx_Disconnect(members, 2, NULL, 0);
}

int main(int argc, char** argv) {
  pmix_proc_t self;
  pmix_status_t code = PMIX_ERR_PROC_TERM_WO_SYNC;
  const bool child_crashes = strcmp(argv[2], "crash") == 0;
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 9;
  if (argc > 3) {
    static char data[256 << 10];
    for (size_t index = 0; index < sizeof data; ++index) data[index] = rand();
    pmix_value_t value = {.type = PMIX_BYTE_OBJECT, .data.bo = {data, sizeof data}};
    if (PMIx_Put(PMIX_GLOBAL, "contact", &value) != PMIX_SUCCESS || PMIx_Commit() != PMIX_SUCCESS)
      return 9;
    run_round(argv[3], self.nspace, child_crashes);
    usleep(50000);
    if (child_crashes) raise(SIGKILL);
    return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
  }
  if (PMIx_Register_event_handler(&code, 1, NULL, 0, handle_death, NULL, NULL) < 0) return 9;
  if (PMIx_Fence(NULL, 0, NULL, 0) != PMIX_SUCCESS) return 9;
  for (int round = 1; round <= atoi(argv[1]); ++round) {
    pmix_app_t child = {.cmd = argv[0],
                        .argv = (char*[]){argv[0], argv[1], argv[2], self.nspace, NULL},
                        .maxprocs = 1};
    pmix_nspace_t name;
    if (PMIx_Spawn(NULL, 0, &child, 1, name) != PMIX_SUCCESS) return 9;
    const pmix_status_t status = run_round(self.nspace, name, child_crashes);
    printf("round %d: %s\n", round, PMIx_Error_string(status));
    fflush(stdout);
    if (status != PMIX_SUCCESS) return 8;
    while (child_crashes && death_count < round) usleep(10000);
  }
  return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
