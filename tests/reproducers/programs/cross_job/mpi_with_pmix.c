/* A program that calls PMIx itself, after MPI_Init unless SKIP_MPI is 1.
   Usage: mpi_with_pmix publish | lookup | unpublish | fence OWN_NAME PEER_NAME [AWAITED_FILE] */
#include <mpi.h>
#include <pmix.h>
#include <stdio.h>
#include <unistd.h>

static const bool kTrue = true;

static void publish_name(const char* key, const char* value, pmix_persistence_t persistence,
                         pmix_data_range_t range) {
  pmix_info_t info[3] = {0};
  PMIx_Info_load(&info[0], key, value, PMIX_STRING);
  PMIx_Info_load(&info[1], PMIX_PERSISTENCE, &persistence, PMIX_PERSIST);
  PMIx_Info_load(&info[2], PMIX_RANGE, &range, PMIX_DATA_RANGE);
  printf("publish %s: status=%d\n", key, PMIx_Publish(info, 3));
}

static const char* look_up_name(const char* key, bool should_wait) {
  pmix_pdata_t data = {0};
  pmix_info_t info = {0};
  strcpy(data.key, key);
  PMIx_Info_load(&info, PMIX_WAIT, &kTrue, PMIX_BOOL);
  const pmix_status_t status = PMIx_Lookup(&data, 1, &info, should_wait);
  printf("lookup %s: status=%d\n", key, status);
  return status == PMIX_SUCCESS ? data.value.data.string : "";
}

static void unpublish_job_name(void) {
  const pmix_data_range_t range = PMIX_RANGE_NAMESPACE;
  char* keys[] = {"service", NULL};
  pmix_info_t info = {0};
  publish_name("service", "for the tree", PMIX_PERSIST_APP, PMIX_RANGE_SESSION);
  publish_name("service", "for the job", PMIX_PERSIST_APP, range);
  PMIx_Info_load(&info, PMIX_RANGE, &range, PMIX_DATA_RANGE);
  if (getenv("SKIP_UNPUBLISH") == NULL)
    printf("unpublish: status=%d\n", PMIx_Unpublish(keys, &info, 1));
  look_up_name("service", false);
}

static void fence_with_peer(const pmix_proc_t* self, char* own_name, const char* peer_name,
                            const char* awaited_path) {
  pmix_proc_t members[2] = {*self};
  pmix_value_t value = {.type = PMIX_STRING, .data.string = own_name}, *result;
  pmix_info_t info = {0};
  publish_name(own_name, self->nspace, PMIX_PERSIST_APP, PMIX_RANGE_SESSION);
  const char* peer_job = look_up_name(peer_name, true);
  PMIX_LOAD_PROCID(&members[1], peer_job, 0);
  PMIx_Put(PMIX_GLOBAL, "result", &value);
  PMIx_Commit();
  PMIx_Info_load(&info, PMIX_COLLECT_DATA, &kTrue, PMIX_BOOL);
  printf("fence: status=%d\n", PMIx_Fence(members, 2, &info, 1));
  if (awaited_path == NULL) return;
  while (access(awaited_path, F_OK) != 0) usleep(10000);
  printf("get: status=%d\n", PMIx_Get(&members[1], "result", NULL, 0, &result));
}

int main(int argc, char** argv) {
  const bool uses_mpi = getenv("SKIP_MPI") == NULL || strcmp(getenv("SKIP_MPI"), "1") != 0;
  pmix_proc_t self;
  if (uses_mpi) MPI_Init(&argc, &argv);
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 9;
  if (!strcmp(argv[1], "publish")) {
    publish_name("for_the_session", "value", PMIX_PERSIST_SESSION, PMIX_RANGE_SESSION);
    publish_name("until_first_read", "value", PMIX_PERSIST_FIRST_READ, PMIX_RANGE_SESSION);
  } else if (!strcmp(argv[1], "lookup")) {
    look_up_name("for_the_session", false);
    look_up_name("until_first_read", false);
  } else if (!strcmp(argv[1], "unpublish")) {
    unpublish_job_name();
  } else {
    fence_with_peer(&self, argv[2], argv[3], argv[4]);
  }
  PMIx_Finalize(NULL, 0);
  return uses_mpi ? MPI_Finalize() : 0;
}
