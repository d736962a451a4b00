/* Usage: spawn_command RANK_COUNT PROGRAM [ARGUMENT...]. Starts a child job, and exits. */
#include <pmix.h>

int main(int argc, char** argv) {
  pmix_proc_t self;
  pmix_nspace_t child_name;
  pmix_app_t child = {.cmd = argv[2], .argv = argv + 2, .maxprocs = atoi(argv[1])};
  return PMIx_Init(&self, NULL, 0) || PMIx_Spawn(NULL, 0, &child, 1, child_name) ||
         PMIx_Finalize(NULL, 0);
}
