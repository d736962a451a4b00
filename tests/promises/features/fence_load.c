// Runs the fences of a schedule through PMIx or PMI-1, and records each call, result and death.
//
// usage: fence_load pmix|pmi1 JOB_INDEX JOB_COUNT KEY_COUNT SCHEDULE_PATH
//
// A line of the schedule is "OPERATION VALUE_SIZE COUNT" and COUNT triples "JOB FIRST_RANK
// END_RANK". Step S puts key S modulo KEY_COUNT. With pmi1, even ranks use libpmi and odd ranks
// PMI_FD.
#include <banyan/pmi.h>
#include <pmix.h>

#include "record.h"

enum { kMaxJobCount = 8, kMaxMemberCount = 8192, kMaxValueSize = 4000, kGetCount = 4 };

struct Step {
  int index;
  char operation;  // f: fence, c: connect, g: group construction
  int value_size;
  int member_count;
  int jobs[kMaxMemberCount];
  int ranks[kMaxMemberCount];
};

static bool uses_pmix;
static int own_job;
static int key_count;
static pmix_proc_t job_names[kMaxJobCount];
static char kvs_name[256];
static FILE* pmi_responses;
static char pmi_response[2 * kMaxValueSize];

__attribute__((format(printf, 1, 2))) static int call_pmi_server(const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  vdprintf(fileno(pmi_responses), format, arguments);
  va_end(arguments);
  if (fgets(pmi_response, sizeof pmi_response, pmi_responses) == NULL) return -1;
  pmi_response[strcspn(pmi_response, "\n")] = '\0';
  return strstr(pmi_response, " rc=0") == NULL ? -1 : 0;
}

static bool read_step(FILE* schedule, struct Step* step) {
  int range_count = 0;
  if (fscanf(schedule, " %c %d %d", &step->operation, &step->value_size, &range_count) != 3) {
    return false;
  }
  step->member_count = 0;
  while (range_count-- > 0) {
    int job = 0;
    int rank = 0;
    int end_rank = 0;
    if (fscanf(schedule, "%d %d %d", &job, &rank, &end_rank) != 3) return false;
    for (; rank < end_rank; ++rank) {
      step->jobs[step->member_count] = job;
      step->ranks[step->member_count++] = rank;
    }
  }
  return true;
}

static bool is_member(const struct Step* step) {
  for (int index = 0; index < step->member_count; ++index) {
    if (step->jobs[index] == own_job && step->ranks[index] == own_rank) return true;
  }
  return false;
}

static void format_key(char* key, int step_index, int rank) {
  sprintf(key, "key-%c%c%c-%d", 'a' + (step_index % key_count % 26),
          'a' + (step_index % key_count / 26 % 26), 'a' + (step_index % key_count / 676), rank);
}

static void format_value(char* value, int step_index, int size, int job, int rank) {
  int offset = sprintf(value, "%d:%d:%d:%d:", step_index, size, job, rank);
  for (; offset < size; ++offset) value[offset] = (char)('a' + ((offset + step_index + rank) % 26));
  value[offset] = '\0';
}

static int put_value(const struct Step* step) {
  char key[64];
  char text[kMaxValueSize + 1];
  format_key(key, step->index, own_rank);
  format_value(text, step->index, step->value_size, own_job, own_rank);
  if (uses_pmix) {
    pmix_value_t value = {PMIX_STRING, {.string = text}};
    const int status = PMIx_Put(PMIX_GLOBAL, key, &value);
    return status == PMIX_SUCCESS ? PMIx_Commit() : status;
  }
  if (pmi_responses == NULL) return PMI_KVS_Put(kvs_name, key, text);
  return call_pmi_server("cmd=put kvsname=%s key=%s value=%s\n", kvs_name, key, text);
}

static int enter_fence(const struct Step* step) {
  if (!uses_pmix) return pmi_responses ? call_pmi_server("cmd=barrier_in\n") : PMI_Barrier();
  pmix_proc_t* members = calloc(step->member_count, sizeof *members);
  for (int index = 0; index < step->member_count; ++index) {
    const int position = (index + own_rank) % step->member_count;  // each rank has another order
    members[position] = job_names[step->jobs[index]];
    members[position].rank = step->ranks[index];
  }
  int status = 0;
  if (step->operation == 'g') {
    char name[32];
    sprintf(name, "group%d", step->index);
    pmix_info_t* results = NULL;
    size_t result_count = 0;
    status =
        PMIx_Group_construct(name, members, step->member_count, NULL, 0, &results, &result_count);
  } else {
    status =
        (step->operation == 'c' ? PMIx_Connect : PMIx_Fence)(members, step->member_count, NULL, 0);
  }
  free(members);
  return status;
}

static int get_value(int job, int rank, const char* key, char* text) {
  if (uses_pmix) {
    pmix_proc_t owner = job_names[job];
    owner.rank = rank;
    pmix_value_t* value = NULL;
    const int status = PMIx_Get(&owner, key, NULL, 0, &value);
    if (status != PMIX_SUCCESS) return status;
    snprintf(text, kMaxValueSize + 1, "%s", value->data.string);
    free(value->data.string);
    free(value);
    return 0;
  }
  if (pmi_responses == NULL) return PMI_KVS_Get(kvs_name, key, text, kMaxValueSize + 1);
  if (call_pmi_server("cmd=get kvsname=%s key=%s\n", kvs_name, key) != 0) return -1;
  snprintf(text, kMaxValueSize + 1, "%s", strstr(pmi_response, " value=") + strlen(" value="));
  return 0;
}

// A later step may have replaced the value.
static void verify_value(const struct Step* step, int job, int rank) {
  char key[64];
  char text[kMaxValueSize + 1] = "";
  char expected_text[kMaxValueSize + 1] = "";
  format_key(key, step->index, rank);
  const int status = get_value(job, rank, key, text);
  int version = -1;
  int size = 0;
  if (sscanf(text, "%d:%d", &version, &size) == 2 && size <= kMaxValueSize) {
    format_value(expected_text, version, size, job, rank);
  }
  const bool is_correct = version >= step->index && (version - step->index) % key_count == 0 &&
                          strcmp(text, expected_text) == 0;
  record_event("get %d %d %d %d %d %d", step->index, job, rank, status, version, is_correct);
}

static void record_death(size_t handler_id, pmix_status_t code, const pmix_proc_t* source,
                         pmix_info_t info[], size_t info_count, pmix_info_t* results,
                         size_t result_count, pmix_event_notification_cbfunc_fn_t complete,
                         void* argument) {
  (void)handler_id, (void)code, (void)source, (void)results, (void)result_count;
  for (size_t index = 0; index < info_count; ++index) {
    if (strcmp(info[index].key, PMIX_EVENT_AFFECTED_PROC) != 0) continue;
    const pmix_proc_t* process = info[index].value.data.proc;
    int job = kMaxJobCount - 1;
    while (job >= 0 && strcmp(process->nspace, job_names[job].nspace) != 0) --job;
    record_event("death %d %u", job, process->rank);
  }
  complete(PMIX_EVENT_ACTION_COMPLETE, NULL, 0, NULL, NULL, argument);
}

static void initialize_pmix(int job_count) {
  if (PMIx_Init(&job_names[own_job], NULL, 0) != PMIX_SUCCESS) errx(99, "PMIx_Init failed");
  pmix_info_t name = {.value = {PMIX_INT, {.integer = own_job}}};
  sprintf(name.key, "job%d", own_job);
  if (own_rank == 0 && PMIx_Publish(&name, 1) != PMIX_SUCCESS) errx(99, "PMIx_Publish failed");
  const pmix_info_t wait = {.key = PMIX_WAIT, .value = {PMIX_INT, {.integer = 0}}};
  for (int job = 0; job < job_count; ++job) {
    if (job == own_job) continue;
    pmix_pdata_t data = {0};
    sprintf(data.key, "job%d", job);
    const int status = PMIx_Lookup(&data, 1, &wait, 1);
    record_event("lookup %d %d", job, status == PMIX_SUCCESS ? data.value.data.integer : -1);
    job_names[job] = data.proc;
  }
  pmix_status_t code = PMIX_ERR_PROC_TERM_WO_SYNC;
  PMIx_Register_event_handler(&code, 1, NULL, 0, record_death, NULL, NULL);
}

static void initialize_pmi1(void) {
  if (own_rank % 2 == 0) {
    int is_spawned = 0;
    if (PMI_Init(&is_spawned) != PMI_SUCCESS) errx(99, "PMI_Init failed");
    PMI_KVS_Get_my_name(kvs_name, sizeof kvs_name);
    return;
  }
  pmi_responses = fdopen(atoi(get_variable("PMI_FD")), "r");
  call_pmi_server("cmd=init pmi_version=1 pmi_subversion=1\n");
  call_pmi_server("cmd=get_my_kvsname\n");
  sscanf(strstr(pmi_response, " kvsname="), " kvsname=%255s", kvs_name);
}

int main(int count, char** arguments) {
  if (count != 6) errx(99, "expected 5 arguments");
  uses_pmix = strcmp(arguments[1], "pmix") == 0;
  own_job = atoi(arguments[2]);
  key_count = atoi(arguments[4]);
  record_start(arguments[2]);
  uses_pmix ? initialize_pmix(atoi(arguments[3])) : initialize_pmi1();
  FILE* schedule = fopen(arguments[5], "re");
  if (schedule == NULL) err(99, "cannot open %s", arguments[5]);
  static struct Step step;
  unsigned seed = (own_job * kMaxMemberCount) + own_rank;
  for (; !is_stop_requested() && read_step(schedule, &step); ++step.index) {
    if (!is_member(&step)) continue;
    usleep(rand_r(&seed) % 16 == 0 ? 40000 : 4000);
    const int put_status = put_value(&step);
    record_event("enter %d %d", step.index, put_status);
    const int status = enter_fence(&step);
    record_event("leave %d %d", step.index, status);
    if (status != 0) usleep(1000 * atoi(get_variable("FAILURE_BACKOFF_MS")));
    for (int get_index = 0; status == 0 && get_index < kGetCount; ++get_index) {
      const int member = rand_r(&seed) % step.member_count;
      verify_value(&step, step.jobs[member], step.ranks[member]);
    }
  }
  fclose(schedule);
  while (!is_stop_requested()) usleep(50000);
  record_event("end");
  if (uses_pmix) return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
  return pmi_responses ? call_pmi_server("cmd=finalize\n") : PMI_Finalize();
}
