/* Rank 1 appends "old" to the file `journal` every 20 ms. After its death rank 0 spawns a
 * replacement, which appends "new". */
#include <fcntl.h>
#include <pmix.h>
#include <stdio.h>
#include <unistd.h>

static volatile int has_seen_death;

static void handle_death(size_t id, pmix_status_t code, const pmix_proc_t* source,
                         pmix_info_t* info, size_t info_count, pmix_info_t* results,
                         size_t result_count, pmix_event_notification_cbfunc_fn_t complete,
                         void* argument) {
  has_seen_death = 1;
  complete(PMIX_SUCCESS, NULL, 0, NULL, NULL, argument);
}

static void append_lines(const char* text, int line_count) {
  const int descriptor = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0600);
  for (; line_count > 0; --line_count, usleep(20000))
    dprintf(descriptor, "%s %d\n", text, getppid());
}

int main(int argc, char** argv) {
  pmix_proc_t self;
  pmix_status_t code = PMIX_ERR_PROC_TERM_WO_SYNC;
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 9;
  if (argc > 1) {
    append_lines("new", 300);
    return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
  }
  if (PMIx_Register_event_handler(&code, 1, NULL, 0, handle_death, NULL, NULL) < 0) return 9;
  if (PMIx_Fence(NULL, 0, NULL, 0) != PMIX_SUCCESS) return 9;
  if (self.rank == 1) append_lines("old", 5000);
  while (!has_seen_death) usleep(10000);
  pmix_app_t replacement = {
      .cmd = argv[0], .argv = (char*[]){argv[0], "replacement", NULL}, .maxprocs = 1};
  pmix_nspace_t name;
  if (PMIx_Spawn(NULL, 0, &replacement, 1, name) != PMIX_SUCCESS) return 8;
  return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
