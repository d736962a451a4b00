/* Usage: pmix_handlers siblings|invitation [control]. */
#include <pmix.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static pmix_proc_t self;
static pmix_status_t death_code = PMIX_ERR_PROC_TERM_WO_SYNC;

static void handle_event(size_t id, pmix_status_t code, const pmix_proc_t* source,
                         pmix_info_t* info, size_t info_count, pmix_info_t* results,
                         size_t result_count, pmix_event_notification_cbfunc_fn_t complete,
                         void* argument) {
  if (code == death_code) printf("rank %u has a death event\n", self.rank);
  if (code == PMIX_GROUP_INVITED)
    PMIx_Group_join_nb("group", source, PMIX_GROUP_ACCEPT, NULL, 0, NULL, NULL);
  complete(PMIX_SUCCESS, NULL, 0, NULL, NULL, argument);
}

static void run_child(const char* parent_name, int should_crash) {
  pmix_proc_t members[2] = {self};
  PMIX_LOAD_PROCID(&members[1], parent_name, 0);
  PMIx_Connect(members, 2, NULL, 0);
  if (should_crash) raise(SIGKILL);
  sleep(15);
}

/* Spawns two children, connects to each, and then registers a handler for its death. The second
 * child crashes. */
static void run_siblings(char* program, int is_control) {
  for (int index = 0; index < 2; ++index) {
    char* arguments[] = {program, "child", self.nspace, index == 1 ? "crash" : "sleep", NULL};
    pmix_app_t child = {.cmd = program, .argv = arguments, .maxprocs = 1};
    pmix_proc_t members[2] = {self, {.rank = 0}};
    if (PMIx_Spawn(NULL, 0, &child, 1, members[1].nspace) != PMIX_SUCCESS ||
        PMIx_Connect(members, 2, NULL, 0) != PMIX_SUCCESS)
      return;
    sleep(2);
    if (index == 0 && is_control) continue;
    pmix_info_t filter = {0};
    PMIx_Info_load(&filter, PMIX_EVENT_AFFECTED_PROC, &members[1], PMIX_PROC);
    if (PMIx_Register_event_handler(&death_code, 1, &filter, 1, handle_event, NULL, NULL) >= 0)
      printf("registered for child %d\n", index + 1);
  }
  sleep(11);
}

/* Rank 2 crashes, and rank 0 then invites ranks 1 and 2. */
static void run_invitation(int is_control) {
  pmix_status_t invitation_code = PMIX_GROUP_INVITED;
  PMIx_Register_event_handler(&invitation_code, 1, NULL, 0, handle_event, NULL, NULL);
  if (!is_control) PMIx_Register_event_handler(&death_code, 1, NULL, 0, handle_event, NULL, NULL);
  PMIx_Fence(NULL, 0, NULL, 0);
  if (self.rank == 2) raise(SIGKILL);
  sleep(self.rank == 0 ? 2 : 8);
  if (self.rank != 0) return;
  pmix_proc_t invitees[2] = {self, self};
  invitees[0].rank = 1;
  invitees[1].rank = 2;
  const int timeout_s = 5;
  pmix_info_t timeout = {0}, *results;
  size_t result_count;
  PMIx_Info_load(&timeout, PMIX_TIMEOUT, &timeout_s, PMIX_INT);
  puts("inviting");
  printf("the invitation returned %d\n",
         PMIx_Group_invite("group", invitees, 2, &timeout, 1, &results, &result_count));
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 9;
  if (!strcmp(argv[1], "child")) run_child(argv[2], !strcmp(argv[3], "crash"));
  if (!strcmp(argv[1], "siblings")) run_siblings(argv[0], argc > 2);
  if (!strcmp(argv[1], "invitation")) run_invitation(argc > 2);
  return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
