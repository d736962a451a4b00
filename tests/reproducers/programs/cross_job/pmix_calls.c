/* Runs its arguments as PMIx calls, and prints each status. An argument is
   [RANK/]CALL[:FIRST[:SECOND]]. A process is JOB.RANK, where JOB 0 is the caller's job and
   `lookup:JOB:NAME` sets another. RANK may be "all". */
#define _GNU_SOURCE
#include <pmix.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static pmix_proc_t self;
static pmix_nspace_t job_names[10];

static size_t parse_processes(char* text, pmix_proc_t* processes) {
  size_t count = 0;
  for (char* item; text != NULL && (item = strsep(&text, ",")) != NULL; ++count) {
    PMIX_LOAD_PROCID(&processes[count], job_names[atoi(item)],
                     item[2] == 'a' ? PMIX_RANK_WILDCARD : atoi(item + 2));
  }
  return count;
}

static void print_event(size_t id, pmix_status_t code, const pmix_proc_t* source, pmix_info_t* info,
                        size_t info_count, pmix_info_t* results, size_t result_count,
                        pmix_event_notification_cbfunc_fn_t complete, void* argument) {
  printf("rank %u: event %d from rank %u\n", self.rank, code, source->rank);
  fflush(stdout);
  complete(PMIX_SUCCESS, NULL, 0, NULL, NULL, argument);
}

int main(int argc, char** argv) {
  if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 9;
  strcpy(job_names[0], self.nspace);
  for (int index = 1; index < argc; ++index) {
    char* second = strdup(argv[index]);
    if (*second >= '0' && *second <= '9' && atoi(strsep(&second, "/")) != self.rank) continue;
    const char* call = strsep(&second, ":");
    char* first = strsep(&second, ":");
    const char* result = "";
    const bool flag = true;
    pmix_proc_t processes[32];
    pmix_info_t info = {0};
    pmix_status_t status = PMIX_SUCCESS;
    if (!strcmp(call, "finalize")) break;
    if (!strcmp(call, "publish")) {
      PMIx_Info_load(&info, first, self.nspace, PMIX_STRING);
      status = PMIx_Publish(&info, 1);
    } else if (!strcmp(call, "lookup")) {
      pmix_pdata_t data = {0};
      strcpy(data.key, second);
      PMIx_Info_load(&info, PMIX_WAIT, &flag, PMIX_BOOL);
      status = PMIx_Lookup(&data, 1, &info, 1);
      if (status == PMIX_SUCCESS) strcpy(job_names[atoi(first)], data.value.data.string);
    } else if (!strcmp(call, "commit") || !strcmp(call, "commit_local") ||
               !strcmp(call, "commit_remote")) {
      pmix_value_t value = {.type = PMIX_STRING, .data.string = second};
      status = PMIx_Put(call[6] == 0     ? PMIX_GLOBAL
                        : call[7] == 'l' ? PMIX_LOCAL
                                         : PMIX_REMOTE,
                        first, &value);
      if (status == PMIX_SUCCESS) status = PMIx_Commit();
    } else if (!strcmp(call, "get") || !strcmp(call, "refresh")) {
      pmix_value_t* value;
      parse_processes(first, processes);
      PMIx_Info_load(&info, PMIX_GET_REFRESH_CACHE, &flag, PMIX_BOOL);
      status = PMIx_Get(processes, second, &info, *call == 'r', &value);
      if (status == PMIX_SUCCESS && value->type == PMIX_STRING) result = value->data.string;
      if (status == PMIX_SUCCESS && value->type == PMIX_UINT16)
        asprintf((char**)&result, "%u", value->data.uint16);
    } else if (!strcmp(call, "fence")) {
      const size_t count = parse_processes(first, processes);
      PMIx_Info_load(&info, PMIX_COLLECT_DATA, &flag, PMIX_BOOL);
      status = PMIx_Fence(count == 0 ? NULL : processes, count, &info, 1);
    } else if (!strcmp(call, "connect")) {
      status = PMIx_Connect(processes, parse_processes(first, processes), NULL, 0);
    } else if (!strcmp(call, "disconnect")) {
      status = PMIx_Disconnect(processes, parse_processes(first, processes), NULL, 0);
    } else if (!strcmp(call, "handler")) {
      pmix_status_t code = PMIX_ERR_PROC_TERM_WO_SYNC;
      status = PMIx_Register_event_handler(&code, 1, NULL, 0, print_event, NULL, NULL);
    }
    if (!strcmp(call, "sleep")) usleep(atof(first) * 1e6);
    if (!strcmp(call, "create")) fclose(fopen(first, "w"));
    if (!strcmp(call, "crash")) raise(SIGKILL);
    while (!strcmp(call, "await") && access(first, F_OK) != 0) usleep(10000);
    printf("rank %u: %s status=%d %s\n", self.rank, argv[index], status, result);
    fflush(stdout);
  }
  return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
